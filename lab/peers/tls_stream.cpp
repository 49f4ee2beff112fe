#include "lab/peers/tls_stream.hpp"

#include <openssl/err.h>
#include <sys/socket.h>

#include <cerrno>
#include <cstring>

namespace pullwire::lab {

TlsStream::TlsStream(UniqueDescriptor socket, const Credentials& credentials,
                     const std::string& server_name)
    : socket_(std::move(socket)),
      connection_(adopt_object(SSL_new(credentials.context()->get_handle()))) {
  SSL_set_app_data(connection_.get(), &callback_state_);
  SSL_clear_mode(connection_.get(), SSL_MODE_RELEASE_BUFFERS);
  BIO* bio = adopt_object(BIO_new(get_bio_method())).release();
  BIO_set_data(bio, this);
  BIO_set_init(bio, 1);
  SSL_set_bio(connection_.get(), bio, bio);
  if (server_name.empty()) {
    SSL_set_accept_state(connection_.get());
  } else {
    PW_CHECK(SSL_set1_host(connection_.get(), server_name.c_str()) == 1);
    SSL_set_connect_state(connection_.get());
    advance_handshake();
  }
}

void TlsStream::receive_input(std::span<std::byte> scratch) {
  const ssize_t size = recv(socket_.get(), scratch.data(), scratch.size(), 0);
  if (size <= 0) {
    has_failed_ |= size == 0 || errno != EAGAIN;
    return;
  }
  input_ = scratch.first(static_cast<std::size_t>(size));
  if (!is_established_) {
    advance_handshake();
  }
}

void TlsStream::retain_input() {
  retained_input_.assign(input_.begin(), input_.end());
  input_ = retained_input_;
}

std::size_t TlsStream::read_plaintext(std::span<std::byte> output) {
  if (!is_established() || (input_.empty() && SSL_pending(connection_.get()) == 0)) {
    return 0;
  }
  std::size_t size = 0;
  handle_result(SSL_read_ex(connection_.get(), output.data(), output.size(), &size));
  return size;
}

void TlsStream::write_plaintext(std::span<const std::byte> plaintext) {
  if (is_established()) {
    std::size_t size = 0;
    handle_result(SSL_write_ex(connection_.get(), plaintext.data(), plaintext.size(), &size));
  }
}

void TlsStream::flush_output() {
  if (output_.empty() || has_failed_) {
    return;
  }
  const ssize_t size = send(socket_.get(), output_.data(), output_.size(), MSG_NOSIGNAL);
  if (size >= 0) {
    output_.erase(0, static_cast<std::size_t>(size));
  } else if (errno != EAGAIN) {
    has_failed_ = true;
  }
}

std::string TlsStream::get_peer_name() const {
  return *get_certificate_name(SSL_get0_peer_certificate(connection_.get()));
}

const BIO_METHOD* TlsStream::get_bio_method() {
  static const BIO_METHOD* const method = [] {
    BIO_METHOD* created = BIO_meth_new(BIO_get_new_index() | BIO_TYPE_SOURCE_SINK, "TlsStream");
    PW_CHECK(created != nullptr);
    BIO_meth_set_read_ex(created, [](BIO* bio, char* data, std::size_t size, std::size_t* count) {
      std::span<const std::byte>& input = static_cast<TlsStream*>(BIO_get_data(bio))->input_;
      *count = std::min(size, input.size());
      if (*count == 0) {
        BIO_set_retry_read(bio);
        return 0;
      }
      std::memcpy(data, input.data(), *count);
      input = input.subspan(*count);
      return 1;
    });
    BIO_meth_set_write_ex(created,
                          [](BIO* bio, const char* data, std::size_t size, std::size_t* count) {
                            auto* stream = static_cast<TlsStream*>(BIO_get_data(bio));
                            stream->output_.append(data, size);
                            stream->output_offset_ += size;
                            *count = size;
                            return 1;
                          });
    BIO_meth_set_ctrl(created, [](BIO* /*bio*/, int command, long /*number*/, void* /*pointer*/) {
      return command == BIO_CTRL_FLUSH ? 1L : 0L;
    });
    return created;
  }();
  return method;
}

void TlsStream::advance_handshake() {
  const int result = SSL_do_handshake(connection_.get());
  is_established_ = result == 1;
  handle_result(result);
  flush_output();
}

void TlsStream::handle_result(int result) {
  if (result <= 0 && SSL_get_error(connection_.get(), result) != SSL_ERROR_WANT_READ) {
    has_failed_ = true;
    ERR_clear_error();
  }
}

}  // namespace pullwire::lab
