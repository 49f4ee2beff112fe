// What a connection needs in order to fetch the member list of its group.
#pragma once

#include "base/time.hpp"
#include "wire/member_list.hpp"

namespace pullwire {

class MemberListObserver {
 public:
  /// Returns the list that the sender has, which may be empty.
  virtual const MemberList& get_member_list() const = 0;
  /// Takes a different list from the receiver that owns the connection, whatever its version.
  /// Called at the start of `SenderConnection::update_state`, after an attach reply has been
  /// applied.
  virtual void handle_member_list(Instant now, MemberList list) = 0;

 protected:
  ~MemberListObserver() = default;
};

}  // namespace pullwire
