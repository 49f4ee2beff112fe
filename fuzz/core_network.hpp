// Sender cores and a receiver core, with one authenticated end whose packets the input rewrites.
#pragma once

#include <deque>
#include <map>
#include <set>

#include "fuzz/fuzz_input.hpp"
#include "lab/fake_crypto/fake_random.hpp"
#include "receiver/receiver_core.hpp"
#include "sender/sender_core.hpp"

namespace pullwire {

/// Sender 0 is the subject: either its packets are rewritten, or those that it receives.
/// Aborts if memory or credit leaves its bounds, a hand-over repeats without its flag, or a
/// message gets a second outcome.
class CoreNetwork {
 public:
  enum class HostileEnd : std::uint8_t { none, sender, receiver };

  static constexpr std::uint64_t kMaxMessageSize = 16_KiB;

  CoreNetwork(FuzzInput& input, HostileEnd hostile_end);
  ~CoreNetwork();

  /// Performs the actions of the applications and the network that the input describes.
  void run_input();
  /// Stops rewriting and losing packets, and lets the receiving application consume everything.
  void heal();
  void run_for(Duration duration);

  bool is_durable() const { return is_durable_; }
  /// Starts a sender with a new outbox and returns its index.
  std::size_t add_sender(const std::string& name);
  void submit_message(std::size_t sender_index, std::size_t size, bool is_ordered = true);
  /// Returns the accepted messages that have no outcome.
  std::size_t get_pending_count(std::size_t sender_index) const;
  std::size_t get_delivered_count(std::size_t sender_index) const;
  void close_sender(std::size_t sender_index);
  /// Ends every session and returns the final statistics.
  ReceiverStatistics close_receiver();

 private:
  struct SenderHost;
  struct Packet {
    Instant arrival_time;
    std::size_t sender_index = 0;
    bool is_for_receiver = false;
    Route route;
    std::vector<std::byte> bytes;
  };

  void run_action(std::uint8_t selector);
  void restart_receiver(bool has_new_store);
  /// Returns whether a handshake has got its reply.
  bool run_store_requests();
  Instant poll_sender(SenderHost& sender);
  Instant poll_receiver();
  void run_receiving_application();
  void settle_message(std::unique_ptr<Delivery> delivery, std::uint8_t selector);
  void send_packets(const TransmitQueue& output, const SenderHost* sender);
  void deliver_packet(Packet packet);
  void rewrite_packet(std::vector<std::byte>& bytes);
  /// Changes varints and bytes, as the frames consist of those.
  void rewrite_bytes(std::vector<std::byte>& bytes);

  FuzzInput& input_;
  HostileEnd hostile_end_;
  FakeRandom random_{1};
  Instant now_ = Instant(1000s);
  BudgetConfig config_;
  bool is_durable_;
  bool is_consuming_ = true;
  bool is_storage_failing_ = false;
  /// A bit for each uplink of sender 0.
  std::uint8_t cut_uplinks_ = 0;
  std::uint16_t port_offset_ = 0;

  std::shared_ptr<ReceiptStore> store_;
  std::unique_ptr<ReceiverCore> receiver_;
  DeliveryList held_messages_;
  std::set<std::pair<std::string, MessageId>> handed_ids_;
  std::vector<std::unique_ptr<SenderHost>> senders_;
  std::deque<Packet> packets_;
  /// By id: the sender's index, and the result that lacks only the reply.
  std::map<std::uint64_t, std::pair<std::size_t, std::shared_ptr<CompletedHandshake>>> handshakes_;
  std::uint64_t handshake_count_ = 0;
};

}  // namespace pullwire
