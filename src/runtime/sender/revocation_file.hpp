// Keeps a sender's revocation lists in its outbox directory, so that no restart loses one.
#pragma once

#include <filesystem>

#include "handshake/openssl_engine.hpp"
#include "runtime/logger.hpp"

namespace pullwire {

inline constexpr const char* kRevocationFileName = "revocations.pem";

/// Thread-safe. Does nothing without a directory.
class RevocationFile {
 public:
  RevocationFile(const std::optional<std::filesystem::path>& directory, OpenSslEngine& engine);

  /// Merges the file's lists with the engine's. Fails if the file cannot be read, and logs other
  /// failures.
  Status load_lists(const Logger& logger);
  /// Durably replaces the file, unless it has the engine's lists.
  Status store_lists();

 private:
  std::filesystem::path path_;
  OpenSslEngine& engine_;
  std::mutex mutex_;
  std::string stored_value_;
};

}  // namespace pullwire
