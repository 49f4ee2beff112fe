// Prints a key log line, then one datagram per line in hexadecimal, made by the library's own
// encoders. Each field has a distinct value, and the key is updated after every packet.
#include <fmt/format.h>

#include "crypto/aead_protector.hpp"
#include "wire/frames.hpp"

namespace pullwire {
namespace {

using std::chrono::microseconds;

class PacketPrinter {
 public:
  PacketPrinter() {
    Secret secret{};
    secret.fill(std::byte{0x5a});
    fmt::print("PULLWIRE_SENDER_SECRET 00 {:02x}\n", fmt::join(secret, ""));
    protector_ = create_aead_protector(secret, secret, {.packets_per_key = 1});
  }

  template <typename... Arguments>
  void print_frame(const Arguments&... arguments) {
    std::array<std::byte, 512> packet{};
    ByteWriter writer(packet);
    write_packet_header(writer, PacketKind::protected_packet,
                        {{3, 0x01020304, 9}, 2, ++number_, true});
    if constexpr ((std::is_same_v<Arguments, std::uint32_t> && ...)) {
      write_spend_frame(writer, arguments...);
    } else {
      write_frame(writer, arguments...);
    }
    write_grease_frame(writer, 0x25);
    write_frame(writer, FrameType::ping);
    writer.write_fixed(FrameType::padding);
    writer.claim_bytes(kPacketTrailerSize);
    const auto sealed = std::span(packet).first(writer.get_size());
    protector_->seal_packet(2, number_, sealed);
    fmt::print("{:02x}\n", fmt::join(sealed, ""));
  }

 private:
  std::unique_ptr<PacketProtector> protector_;
  std::uint32_t number_ = 1000;
};

void print_sender_frames(PacketPrinter& printer) {
  const auto bytes = std::as_bytes(std::span("abc", 3));
  printer.print_frame(DataFrame{.sequence = 300,
                                .message_size = 70000,
                                .tag = UINT64_MAX,
                                .unordered_run = 4,
                                .may_repeat = true,
                                .bytes = bytes,
                                .extensions = bytes.first(2)});
  printer.print_frame(DataFrame{
      .sequence = 5, .message_size = 900, .offset = 800, .is_ordered = false, .bytes = bytes});
  printer.print_frame(
      DataFrame{.sequence = 6, .message_size = 9, .offset = 1, .repair_row = 2, .bytes = bytes});
  printer.print_frame(DataFrame{.sequence = 7, .has_headers = true});
  printer.print_frame(
      DataFrame{.sequence = 8, .message_size = 3, .bytes = bytes, .saved_size = 500});
  printer.print_frame(CancelFrame{2, {8, 11}, true, {77, 65}});
  printer.print_frame(StatusFrame{.number = 1,
                                  .timestamp = microseconds(2),
                                  .spent = 400,
                                  .forfeited = 3,
                                  .backlog = 5,
                                  .rate = 6,
                                  .round_trip_time = microseconds(8),
                                  .reply_path = 7,
                                  .unsent_age = microseconds(13),
                                  .unscheduled_target = 14,
                                  .burst_counts = {16, 15},
                                  .overdue_time = microseconds(17)});
  printer.print_frame(
      ConnectionStatusFrame{.connection_id = 3,
                            .outcome_index = 9,
                            .completed_sequence = 10,
                            .window_epoch = 11,
                            .oldest_age = std::chrono::milliseconds(12),
                            .limiter = Limiter::memory,
                            .acknowledges_loss = true,
                            .lease_extension = std::chrono::seconds(6),
                            .has_waiting_unordered = true,
                            .accepted_sequence = 17,
                            .backlog = {18, 19, std::chrono::milliseconds(20), 21, 22}});
  printer.print_frame(ConnectionStatusFrame{.connection_id = 3,
                                            .outcome_index = 9,
                                            .completed_sequence = 10,
                                            .window_epoch = 11,
                                            .oldest_age = std::chrono::milliseconds(12),
                                            .limiter = Limiter::memory});
  printer.print_frame(std::uint32_t{4'000'000'000});
  printer.print_frame(
      WriteOffFrame{.path_index = 1, .path_spend = 2000, .unscheduled_spend = 3000});
  printer.print_frame(WaitingFrame{.first_sequence = 1,
                                   .sizes = {300, 4},
                                   .connection_id = 5,
                                   .oversized_messages = {{0, 6, {7, 8}}},
                                   .saved_sizes = {0, 9}});
  printer.print_frame(FrameType::path_response, std::uint64_t{1} << 60U);
  printer.print_frame(CloseFrame{.error = {ErrorCode::fenced, "why"}});
  printer.print_frame(ConnectionFrame{200});
  printer.print_frame(AttachFrame{1, 2, 30, 4, bytes});
  printer.print_frame(DetachFrame{6, {ErrorCode::timeout, "why"}, 9});
  printer.print_frame(MemberListFrame{1, 2, 30, 4, bytes});
  printer.print_frame(MemberListAckFrame{1, 2, 7});
  printer.print_frame(GatewayReportFrame{1, 2ms, bytes});
}

void print_receiver_frames(PacketPrinter& printer) {
  printer.print_frame(WindowFrame{.timestamp = microseconds(100),
                                  .echoed_timestamp = microseconds(200),
                                  .credit_limit = 3,
                                  .standing_credit = 4,
                                  .conditional_credit = 5,
                                  .conditional_delay = microseconds(6),
                                  .early_rate = 77,
                                  .completion_classes = 78,
                                  .latency_target = microseconds(10),
                                  .output_delay = microseconds(11),
                                  .is_congested = true,
                                  .control_interval = microseconds(12),
                                  .max_rate = 13,
                                  .max_burst = 14,
                                  .unscheduled_limit = 15,
                                  .is_sender_reverted = true,
                                  .delays = {16ms, 27ms, 17ms, 18ms, 19ms, 20 * 64_KiB},
                                  .store = {true, 22ms, 21ms}});
  IntervalSet kept_sequences;
  kept_sequences.insert({11, 15});
  printer.print_frame(ConnectionWindowFrame{.connection_id = 2,
                                            .admitted_sequence = 7,
                                            .is_open = true,
                                            .window_epoch = 8,
                                            .revoked_sequence = 9,
                                            .has_loss_report = true,
                                            .kept_sequences = kept_sequences});
  printer.print_frame(AckFrame{.path_index = 2,
                               .delay = microseconds(3),
                               .ranges = {{{490, 500}, {400, 420}}},
                               .range_count = 2});
  printer.print_frame(
      AckFrame{.ranges = {{{7, 8}}}, .range_count = 1, .digest = {300, 4'000'000'001}});
  printer.print_frame(
      OutcomesFrame{.first_index = 10,
                    .end_index = 13,
                    .runs = {{.sequences = {20, 25}, .proof = {.sequence = 26, .value = 88}},
                             {.sequences = {25, 26}, .reply = "ok"},
                             {{30, 31}, Verdict::rejected, 77, "bad!"}},
                    .connection_id = 4});
  printer.print_frame(TrimmedFrame{.path_index = 1, .truncated_number = 70000});
  printer.print_frame(FrameType::path_challenge, std::uint64_t{9});
}

}  // namespace
}  // namespace pullwire

int main() {
  pullwire::PacketPrinter printer;
  // Two rounds make the 4-bit key phase wrap.
  for (int round = 0; round < 2; ++round) {
    pullwire::print_sender_frames(printer);
    pullwire::print_receiver_frames(printer);
  }
}
