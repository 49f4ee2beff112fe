// The rollback reports that the receiving application has not acknowledged.
#pragma once

#include <functional>
#include <map>
#include <set>

#include "receiver/store_request.hpp"
#include "store/receipts/store_requests.hpp"

namespace pullwire {

/// The store keeps each report until it has the acknowledgement. A receiver raises it once.
class ReportTracker {
 public:
  /// Only reports of senders for which `is_own_sender` holds are raised, as entries of `events`.
  ReportTracker(std::function<bool(const std::string&)> is_own_sender, std::vector<Event>& events)
      : is_own_sender_(std::move(is_own_sender)), events_(events) {}

  /// Takes all that the store has for one connection.
  void replace_reports(Instant now, const PendingReports& reports);
  bool has_report(const ConnectionKey& key, EventKind kind) const {
    return reports_.contains({key, kind});
  }
  std::size_t count_reports() const { return reports_.size(); }
  /// Acknowledges the sender's reports of `kind` that were raised until `raise_time`. Without
  /// `priority`, it covers both classes.
  void acknowledge_reports(const std::string& sender_name, EventKind kind, Instant raise_time,
                           std::optional<Priority> priority = {});
  /// Removes the sending application's `receipts_lost` report `id` from the store.
  void acknowledge_sender_loss(const ConnectionKey& key, const UniqueId& id) {
    sender_acknowledged_ids_.emplace(id, key);
  }
  bool is_sender_loss_acknowledged(const UniqueId& id) const {
    return sender_acknowledged_ids_.contains(id);
  }

  /// The first request reads the reports that earlier receivers have left. With a shared store,
  /// later ones remove those that another receiver has acknowledged.
  std::unique_ptr<StoreRequest> take_request(Instant now, bool is_store_shared);
  /// Whether an acknowledgement waits for a store that has not failed.
  bool is_writing() const { return has_acknowledgements() && !has_failed_; }

 private:
  struct Report {
    UniqueId id;
    Instant raise_time;
  };

  bool has_acknowledgements() const {
    return !acknowledged_ids_.empty() || !sender_acknowledged_ids_.empty();
  }
  void add_reports(Instant now, const PendingReports& reports);
  void add_report(Instant now, const ConnectionKey& key, EventKind kind,
                  const std::optional<RollbackReport>& report);
  /// Removes the reports that were raised before `read_time` and are not among `pending`.
  void remove_absent_reports(Instant read_time, const std::vector<PendingReports>& pending);

  std::function<bool(const std::string&)> is_own_sender_;
  std::vector<Event>& events_;
  std::map<std::pair<ConnectionKey, EventKind>, Report> reports_;
  /// The acknowledgements that the store does not have yet.
  std::map<UniqueId, ConnectionKey> acknowledged_ids_;
  std::map<UniqueId, ConnectionKey> sender_acknowledged_ids_;
  bool has_read_store_ = false;
  bool has_failed_ = false;
  /// kNever while a request is out.
  Instant request_time_ = Instant::min();
  Instant poll_time_ = Instant::min();
};

}  // namespace pullwire
