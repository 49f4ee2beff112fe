// TLS over a non-blocking socket, with one system call for any number of records.
#pragma once

#include <span>
#include <string>
#include <vector>

#include "crypto/tls_context.hpp"
#include "runtime/os/system.hpp"

namespace pullwire::lab {

/// Uses the same TLS configuration as pullwire. After an error, `has_failed` is true and every
/// method does nothing.
class TlsStream {
 public:
  /// A client requires the certificate name `server_name`; a server passes an empty one.
  TlsStream(UniqueDescriptor socket, const Credentials& credentials,
            const std::string& server_name);
  TlsStream(const TlsStream&) = delete;
  TlsStream& operator=(const TlsStream&) = delete;

  /// Reads from the socket into `scratch`, and advances the handshake. Before `scratch` is used
  /// again, call `read_plaintext` until it returns 0, or `retain_input`.
  void receive_input(std::span<std::byte> scratch);
  /// Copies the unread input out of the scratch buffer.
  void retain_input();
  /// Returns how many bytes it wrote to `output`, all from one record; 0 if more input is needed.
  std::size_t read_plaintext(std::span<std::byte> output);

  /// Encrypts `plaintext` into the output buffer.
  void write_plaintext(std::span<const std::byte> plaintext);
  /// Writes as much of the output buffer as the socket takes.
  void flush_output();

  std::size_t get_pending_size() const { return output_.size(); }
  /// Returns the count of ciphertext bytes so far, the pending ones included.
  std::uint64_t get_output_offset() const { return output_offset_; }
  int get_descriptor() const { return socket_.get(); }
  bool is_established() const { return is_established_ && !has_failed_; }
  bool has_failed() const { return has_failed_; }
  /// The verified name; requires `is_established`.
  std::string get_peer_name() const;

 private:
  static const BIO_METHOD* get_bio_method();
  void advance_handshake();
  /// Marks the stream as failed unless the OpenSSL `result` only asks for more input.
  void handle_result(int result);

  UniqueDescriptor socket_;
  TlsCallbackState callback_state_;
  OpenSslPointer<SSL> connection_;
  std::span<const std::byte> input_;
  std::vector<std::byte> retained_input_;
  std::string output_;
  std::uint64_t output_offset_ = 0;
  bool is_established_ = false;
  bool has_failed_ = false;
};

}  // namespace pullwire::lab
