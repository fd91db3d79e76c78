#include "runtime/client_hello.hpp"

#include <boost/algorithm/string/case_conv.hpp>

namespace tickarena {
namespace {

int store_server_name(SSL* session, int* /*alert*/, void* /*argument*/) {
  // The list's length, the type of its only name, and that name's length (RFC 6066, section 3).
  constexpr size_t kHeaderSize = 5;
  const unsigned char* data = nullptr;
  size_t size = 0;
  if (SSL_client_hello_get0_ext(session, TLSEXT_TYPE_server_name, &data, &size) == 1 &&
      size > kHeaderSize) {
    static_cast<std::string*>(SSL_get_app_data(session))->assign(data + kHeaderSize, data + size);
  }
  // Stops before any key exchange.
  return SSL_CLIENT_HELLO_ERROR;
}

}  // namespace

ClientHelloReader::ClientHelloReader() : context_(SSL_CTX_new(TLS_server_method())) {
  SSL_CTX_set_client_hello_cb(context_.get(), store_server_name, nullptr);
}

std::optional<std::string> ClientHelloReader::read_server_name(ByteView input) const {
  std::string name;
  const OpenSslPointer<SSL, SSL_free> session(SSL_new(context_.get()));
  BIO* source = BIO_new_mem_buf(input.data(), static_cast<int>(input.size()));
  BIO_set_mem_eof_return(source, -1);
  SSL_set_bio(session.get(), source, BIO_new(BIO_s_null()));
  SSL_set_ex_data(session.get(), 0, &name);
  const int status = SSL_get_error(session.get(), SSL_accept(session.get()));
  ERR_clear_error();
  if (status == SSL_ERROR_WANT_READ) {
    return std::nullopt;
  }
  return boost::algorithm::to_lower_copy(name);
}

}  // namespace tickarena
