// The verdicts of `consume` and `reject` that an ended ownership could not store.
#pragma once

#include <map>

#include "base/time.hpp"
#include "store/receipts/store_requests.hpp"

namespace pullwire {

/// If this receiver is also the next owner, and the store has lost no commit in between, they are
/// stored under that ownership. They are bounded by what the application held when the last one
/// ended.
class FencedVerdicts {
 public:
  /// The verdict of one message.
  struct Entry {
    StreamId stream_id;
    OutcomeRun run;
    std::optional<std::uint64_t> tag;
    MessageFingerprint fingerprint;
  };

  /// Discards what an earlier ownership of `key` has left.
  void add_write(Instant now, const ConnectionKey& key, const Ownership& ownership,
                 const StreamWrite& write);
  /// Removes and returns the entries of `key`, if they are those of `ownership`.
  std::vector<Entry> take_entries(const ConnectionKey& key, const Ownership& ownership);
  void remove_expired_entries(Instant now);

 private:
  struct Connection {
    Ownership ownership;
    Instant expiry;
    std::vector<Entry> entries;
  };

  std::map<ConnectionKey, Connection> connections_;
};

}  // namespace pullwire
