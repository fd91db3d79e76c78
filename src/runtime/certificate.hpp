#pragma once

#include <string>
#include <vector>

#include "base/error.hpp"
#include "base/ids.hpp"

namespace tickarena {

struct CertificateAndKey {
  std::string certificate_pem;
  std::string private_key_pem;
};

/// Generates a self-signed ECDSA P-256 certificate for `hosts` (DNS names or IP addresses), valid
/// for one year. Clients trust it through TlsOptions::trusted_certificate_file.
[[nodiscard]] Result<CertificateAndKey> generate_certificate(const std::vector<std::string>& hosts);

/// Generates the certificate authority (CA) of a cluster, valid for twenty years.
[[nodiscard]] Result<CertificateAndKey> generate_authority();

/// Generates a key and a certificate for mutual TLS that names `node_id`, valid for five years.
[[nodiscard]] Result<CertificateAndKey> issue_node_certificate(const CertificateAndKey& authority,
                                                               NodeId node_id);

}  // namespace tickarena
