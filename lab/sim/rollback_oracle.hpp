// Follows the contents of the outboxes and receipt stores through rollbacks, and checks that
// `receipts_lost` and `outbox_behind` are reported exactly when they are true.
#pragma once

#include <deque>
#include <memory>

#include "lab/sim/disk_models.hpp"
#include "lab/sim/receiver_host.hpp"

namespace pullwire::sim {

class RollbackOracle {
 public:
  RollbackOracle(Environment& environment, const MessageLog& log,
                 const std::vector<SenderDescription>& senders, std::uint32_t aggregator_count,
                 std::size_t kept_stream_count);

  // Observations at senders.
  void record_process_start(std::uint32_t sender, WallTime wall_time);
  void record_recovery(std::uint32_t sender, const std::vector<Tag>& tags);
  void record_acceptance(Tag tag);
  void record_storage(Tag tag);
  void record_outcome(std::uint32_t sender, Tag tag);
  void record_attach_request(std::uint32_t sender, std::uint32_t aggregator,
                             std::span<const std::byte> bytes);
  void record_sender_event(std::uint32_t sender, std::uint32_t aggregator, const Event& event);

  // Observations at receivers.
  void record_attach(ReceiverProcess process, const ObservedAttach& observed);
  void record_packet(ReceiverProcess process, SessionId session_id);
  void record_receipt(ReceiverProcess process, const Receipt& receipt, bool is_in_transaction);
  /// Records when the shard's changes were all in the store, or Duration::max() until they are.
  void set_commit_time(ReceiverProcess process, std::uint32_t shard_index, Duration time) {
    commit_times_[{process, shard_index}] = time;
  }
  void record_receiver_event(ReceiverProcess process, const Event& event);

  // Faults.
  const OutboxModel& get_outbox(std::uint32_t sender) const { return senders_[sender].outbox; }
  const StoreModel& get_store(std::uint32_t aggregator) const { return stores_[aggregator]; }
  void replace_outbox(std::uint32_t sender, OutboxModel outbox);
  void replace_store(std::uint32_t aggregator, StoreModel store);

  /// Whether an outbox of the name was restored, wiped or cloned.
  bool was_rolled_back(std::uint32_t name_index) const {
    return rolled_back_names_.contains(name_index);
  }
  Duration get_replacement_time(std::uint32_t aggregator) const {
    return replacement_times_[aggregator];
  }
  /// Returns null if the store, as it is now, has never had a receipt of `tag`.
  const StoredReceipt* find_receipt(Tag tag) const;
  bool was_receipt_written(Tag tag) const { return states_[tag].was_receipt_written; }
  bool was_receipt_lost(Tag tag) const { return states_[tag].loss_time.has_value(); }
  /// Whether an attach has listed `tag` after the store may have evicted its stream.
  bool may_be_evicted(Tag tag) const { return states_[tag].may_be_evicted; }
  /// Returns when `process` first read the store for `name_index` and found `epoch`.
  Duration get_first_read_time(ReceiverProcess process, std::uint32_t name_index,
                               std::uint64_t epoch) const;
  /// Whether the live `sender` has yet to compare positions after a rollback at either end.
  bool expects_attach(std::uint32_t sender) const;

 private:
  struct MessageState {
    bool was_stored = false;
    bool was_receipt_written = false;
    bool may_be_evicted = false;
    /// When a store last lost its receipt, and which ends have yet to hear of that.
    std::optional<Duration> loss_time;
    bool sender_expects_loss = false;
    bool receiver_expects_loss = false;
  };

  /// One sender process towards one aggregator.
  struct Connection {
    std::uint32_t sender = 0;
    std::uint32_t name_index = 0;
    std::uint32_t aggregator = 0;
    bool is_durable = false;
    StreamOrigin origin;
    /// How many of the name's stored messages for this aggregator its outbox has had.
    std::size_t known_count = 0;
    bool has_connected = false;
    bool may_seem_behind = false;
    bool sender_heard_outbox_behind = false;
    bool receiver_heard_outbox_behind = false;
  };

  /// A request may reach two receivers.
  struct Attach {
    Duration read_time{};
    /// A message with a receipt that the outbox lacks, if that must be reported.
    std::optional<Tag> missing_tag;
    std::size_t tagged_stream_count = 0;
  };

  struct Request {
    std::shared_ptr<Connection> connection;
    Duration send_time{};
    std::vector<StreamRange> streams;
    std::vector<Attach> attaches;
    /// How many of `attaches` the receiving applications have seen as `connected`.
    std::size_t announced_count = 0;
  };

  /// A session that its receiver may still have.
  struct OpenSession {
    const Request* request = nullptr;
    Duration attach_time{};
    Duration packet_time = Duration::min();
  };

  struct Sender {
    SenderDescription description;
    OutboxModel outbox;
    /// The rest describes the latest process, by aggregator.
    std::set<Tag> recovered_tags;
    std::vector<std::shared_ptr<Connection>> connections;
    std::vector<const Request*> requests;
    /// The time of the latest rollback that no attach has followed.
    std::vector<std::optional<Duration>> rollback_times;
  };

  using ProcessAndName = std::pair<ReceiverProcess, std::uint32_t>;

  std::uint32_t get_name_index(Tag tag) const;
  std::uint32_t get_aggregator(ReceiverProcess process) const;
  bool is_in_outbox(std::uint32_t sender, Tag tag) const;
  /// Whether `connection` is of its host's latest process.
  bool is_current(const Connection& connection) const;
  bool has_foreign_receipts(std::uint32_t aggregator) const;
  void add_receipt(std::uint32_t aggregator, Tag tag, const StoredReceipt& receipt);
  NameModel& get_name_model(const Connection& connection);
  void merge_receipts(const Connection& connection, const ObservedAttach& observed);
  Attach compare_with_outbox(const Request& request, const ObservedAttach& observed);
  void update_sessions(ReceiverProcess process, const Request& request,
                       const ObservedAttach& observed);
  void record_listed_streams(const Request& request);
  void record_connection(std::uint32_t sender, const Request& request);
  /// Whether the store may hold streams that look newer than an outbox that lacks no message.
  bool may_seem_behind(const Request& request);
  void check_outbox_behind(const Connection& connection);
  void check_settled_tags(const Request& request, const Event& event);
  void check_stream_tags(const StoreModel& store, const SettledTags& settled, Duration read_time);
  void check_lost_range(const StreamRange& range, Duration read_time);
  /// A loss that reaches the first listed stream must include the earlier ones, under an id of
  /// zeros.
  void check_unlisted_range(const Request& request, const Event& event);
  void require_outbox_behind(const Request& request);
  void require_receipts_lost(const Request& request, Duration read_time);

  Environment& environment_;
  const MessageLog& log_;
  std::size_t kept_stream_count_;
  /// By tag.
  std::vector<MessageState> states_;
  std::vector<Sender> senders_;
  /// By aggregator.
  std::vector<StoreModel> stores_;
  std::vector<Duration> replacement_times_;
  std::set<std::uint32_t> rolled_back_names_;
  StreamOrigins origins_;
  /// By name index and aggregator.
  std::map<std::pair<std::uint32_t, std::uint32_t>, std::size_t> stored_counts_;
  /// By their bytes, which include a random id of the process and a counter.
  std::map<std::string, Request> requests_;
  /// The attaches whose `connected` events are still to come, with their read times.
  std::map<ProcessAndName, std::deque<std::pair<Request*, Duration>>> unannounced_attaches_;
  std::map<std::pair<ReceiverProcess, SessionId>, OpenSession> sessions_;
  std::map<std::pair<ReceiverProcess, std::uint32_t>, Duration> commit_times_;
  /// By epoch.
  std::map<ProcessAndName, std::map<std::uint64_t, Duration>> first_read_times_;
};

}  // namespace pullwire::sim
