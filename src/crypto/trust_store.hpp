// The verification of certificate chains.
#pragma once

#include <ctime>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "crypto/endpoint_role.hpp"
#include "crypto/revocation_set.hpp"

namespace pullwire {

/// A certificate chain that passed verification. It holds no OpenSSL object, as those take about
/// ten times the memory.
struct VerifiedChain {
  std::string name;
  /// The DER encodings, concatenated, from the leaf to the trust anchor.
  std::string encoding;
  std::size_t anchor_offset = 0;
  std::vector<std::string> serial_numbers;
  /// The earliest expiry in the chain.
  std::time_t expiry_time = 0;
};

struct ChainRequirements {
  std::optional<EndpointRole> role;
  /// Unless empty, one of the leaf's DNS names equals it, ignoring case.
  std::string_view name;
  bool ignores_time = false;
  /// Unless null, these apply beside the store's own.
  std::shared_ptr<const RevocationSet> retained_revocations;
};

struct ChainVerification {
  Result<VerifiedChain> chain;
  /// X509_V_OK, or the cause from which TLS derives its alert.
  int code = X509_V_OK;
};

/// Immutable and thread-safe.
class TrustStore {
 public:
  /// Each of `authorities` is a trust anchor, unless one above it is self-signed or revoked.
  TrustStore(Certificates authorities, RevocationSet revocations);

  /// `presented` starts with the leaf; the rest is in any order. Accepts it if any path through
  /// `presented` and the authorities to an anchor is valid and not revoked.
  ChainVerification verify_certificates(const std::vector<X509*>& presented,
                                        const ChainRequirements& requirements) const;
  /// Checks a chain that an earlier store accepted, but not its expiry. Does public-key work only
  /// if `chain` has lost its anchor or may be revoked.
  Status verify_chain(const VerifiedChain& chain,
                      const std::shared_ptr<const RevocationSet>& retained_revocations) const;

  const RevocationSet& get_revocations() const { return revocations_; }

 private:
  class PathSearch;

  /// The anchors come first.
  Certificates authorities_;
  std::size_t anchor_count_ = 0;
  std::set<std::string, std::less<>> anchor_encodings_;
  RevocationSet revocations_;
};

}  // namespace pullwire
