#pragma once

#include <string>
#include <vector>

#include "base/error.hpp"

namespace tickarena {

struct CertificateAndKey {
  std::string certificate_pem;
  std::string private_key_pem;
};

/// Generates a self-signed ECDSA P-256 certificate for `hosts` (DNS names or IP addresses), valid
/// for one year. Clients trust it through TlsOptions::trusted_certificate_file.
[[nodiscard]] Result<CertificateAndKey> generate_certificate(const std::vector<std::string>& hosts);

}  // namespace tickarena
