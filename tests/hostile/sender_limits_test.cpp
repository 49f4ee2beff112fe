// The limits on one sender name, against sessions that are wired directly to a receiver core.
#include "receiver/sender_limits.hpp"

#include <gmock/gmock.h>

#include "handshake/handshake_client.hpp"
#include "handshake/handshake_server.hpp"
#include "lab/fake_crypto/fake_random.hpp"
#include "lab/fake_crypto/fake_tls_engine.hpp"
#include "lab/sim/hostile_session.hpp"
#include "receiver/receiver_core.hpp"
#include "store/backends/memory_receipts.hpp"
#include "store/receipts/receipt_rows.hpp"
#include "wire/session_parameters.hpp"

namespace pullwire::sim {
namespace {

using testing::Contains;
using testing::HasSubstr;

constexpr BudgetConfig kConfig{
    .link_rate = 8_gbit, .link_buffer = 4_MiB, .memory_budget = 32_MiB, .max_message_size = 1_MiB};

BudgetConfig make_config(bool has_ingress_rule) {
  BudgetConfig config = kConfig;
  config.ingress_rule = has_ingress_rule;
  return config;
}

class SenderLimitsTest : public testing::Test {
 protected:
  explicit SenderLimitsTest(bool has_ingress_rule = false)
      : core(now, make_config(has_ingress_rule), *store, random) {}

  void add_sessions(Abuse abuse, std::size_t count) {
    while (sessions.size() < count) {
      sessions.emplace_back(abuse, kConfig.max_message_size, random, handshakes, "peer", Route());
    }
  }

  void run_for(Duration duration, Duration tick = 2ms) {
    for (const Instant end_time = now + duration; now < end_time; now += tick) {
      TransmitQueue to_receiver;
      for (HostileSession& session : sessions) {
        session.poll_transmit(now, to_receiver);
      }
      TransmitQueue to_sender;
      deliver_datagrams(to_receiver, [&](const Datagram& datagram) {
        if (get_packet_kind(datagram.bytes) == PacketKind::handshake) {
          server.handle_datagram(now, datagram, to_sender);
        } else {
          shard.handle_datagram(now, datagram, to_sender);
        }
      });
      poll_receiver(to_sender);
      deliver_datagrams(to_sender, [&](const Datagram& datagram) {
        for (auto session = sessions.begin();
             session != sessions.end() && !session->handle_datagram(now, datagram);) {
          ++session;
        }
      });
    }
  }

  template <typename Handler>
  void deliver_datagrams(const TransmitQueue& queue, Handler handle_datagram) {
    for (const Transmit& transmit : queue.get_transmits()) {
      for (auto bytes = queue.get_bytes(transmit); !bytes.empty();) {
        std::vector copy(bytes.begin(),
                         bytes.begin() + std::min(bytes.size(), transmit.segment_size));
        handle_datagram(Datagram{{}, copy, now});
        bytes = bytes.subspan(copy.size());
      }
    }
  }

  void poll_receiver(TransmitQueue& output) {
    server.poll_transmit(now, output);
    for (IncomingHandshake& handshake : server.take_incoming()) {
      shard.attach_sender(now, std::move(handshake), {});
    }
    while (const auto request = shard.take_store_request(now)) {
      request->execute(*store);
      request->complete(now);
    }
    for (const HandshakeReply& reply : shard.take_handshake_replies()) {
      server.send_reply(now, reply.handshake_id, reply.bytes);
    }
    shard.poll_transmit(now, output);
    std::vector<Event> events;
    shard.take_events(events);
    for (const Event& event : events) {
      attach_count += event.kind == EventKind::connected ? 1 : 0;
      errors.insert(event.error ? event.error->message : "");
    }
  }

  ReceiverStatistics get_statistics() {
    ReceiverStatistics statistics;
    core.add_statistics(statistics);
    shard.add_statistics(now, false, statistics);
    return statistics;
  }

  std::vector<OutcomeRun> list_stored_runs() {
    std::vector<OutcomeRun> runs;
    for (const auto& [key, row] : store->copy_rows()) {
      const RowContent content = decode_row(key, {key, row.version, row.value}).value();
      if (const auto* stream = std::get_if<StreamRow>(&content)) {
        runs.insert(runs.end(), stream->receipts.runs.begin(), stream->receipts.runs.end());
      }
    }
    return runs;
  }

  Instant now = Instant(1000s);
  FakeRandom random{1};
  FakeTlsEngine engine{"peer", random};
  TlsClientHandshakeFactory handshakes{engine, random};
  HandshakeServer server{engine, random};
  std::shared_ptr<MemoryReceiptStore> store = std::make_shared<MemoryReceiptStore>(UniqueId{{1}});
  ReceiverCore core;
  ReceiverShard& shard = core.get_shard(0);
  std::deque<HostileSession> sessions;
  std::set<std::string> errors;
  std::size_t attach_count = 0;
};

TEST_F(SenderLimitsTest, OverspendingEndsTheSession) {
  add_sessions(Abuse::ignore_credit, 1);
  run_for(3s);
  EXPECT_THAT(errors, Contains(HasSubstr("spent more link credit than it was granted")));
}

class IngressRuleLimitsTest : public SenderLimitsTest {
 protected:
  IngressRuleLimitsTest() : SenderLimitsTest(true) {}
};

TEST_F(IngressRuleLimitsTest, TheOfferAllowsNoUnmarkedPacketBeyondTheCredit) {
  add_sessions(Abuse::ignore_credit, 1);
  run_for(3s);
  EXPECT_THAT(errors, Contains(HasSubstr("spent more link credit than it was granted")));
  EXPECT_EQ(get_statistics().unscheduled_bytes, 0U);
  EXPECT_EQ(get_statistics().ingress_rule_failures, 0U);
}

TEST_F(SenderLimitsTest, ForfeitedCreditDriesUpForAllSessionsOfTheName) {
  add_sessions(Abuse::inflate_demand, 16);
  run_for(1s);
  const std::uint64_t initial_granted = get_statistics().credit.granted;
  run_for(2s);
  const std::uint64_t granted = get_statistics().credit.granted - initial_granted;
  EXPECT_LT(granted, kConfig.link_rate / 100);
  EXPECT_GT(granted, 0);
}

TEST_F(SenderLimitsTest, TricklingHoldsAnEighthOfTheMemoryAtMost) {
  add_sessions(Abuse::trickle, 16);
  run_for(2s);
  EXPECT_EQ(get_statistics().unconsumed_bytes, kConfig.memory_budget / 8);
}

TEST_F(SenderLimitsTest, ExcessSessionsAreRefused) {
  add_sessions(Abuse::idle, 70);
  run_for(500ms);
  EXPECT_EQ(get_statistics().connection_count, 64);
  EXPECT_THAT(errors, Contains(HasSubstr("may have 64 sessions")));
}

/// What a sender name's attaches may hold in `duration`, with one more of the largest.
double get_attach_allowance(Duration duration) {
  return 200'000 + 20'000 * to_seconds(duration) + kMaxAttachSize;
}

TEST_F(SenderLimitsTest, EndlessStreamsAreThrottled) {
  add_sessions(Abuse::open_streams, 2);
  run_for(5s);
  EXPECT_THAT(errors, Contains(HasSubstr("it may be in a crash loop")));
  EXPECT_THAT(attach_count, testing::AllOf(testing::Gt(4), testing::Lt(20)));
  // A refused attach leaves nothing, and an accepted one a row for each stream and three more.
  EXPECT_EQ(list_stored_runs().size(), attach_count * (kMaxAttachStreams - 1));
  EXPECT_LE(store->copy_rows().size(), attach_count * (kMaxAttachStreams + 3));
}

TEST_F(SenderLimitsTest, AConnectionAtTheStreamLimitAttachesAgain) {
  const auto make_request = [&](const std::string& connection_name, std::uint64_t stream_count) {
    AttachRequest request{.outbox_name = "outbox",
                          .connection_name = connection_name,
                          .instance_id = random.draw_value<UniqueId>(),
                          .has_durable_outbox = true};
    for (std::uint64_t index = 0; index < stream_count; ++index) {
      request.streams.push_back({random.draw_value<StreamId>(), {index, index + 1}});
    }
    request.streams.back().sequences.end = kMaxCounter;
    return request;
  };
  const auto attach_connection = [&](AttachRequest& request) {
    request.is_first_attach = ++request.attach_number == 1;
    const auto handshake = handshakes.start_handshake(
        now, "peer", {Route()}, encode_handshake_request({encode_attach_request(request)}));
    auto result = handshake->take_result();
    for (; !result; result = handshake->take_result(), now += 1ms) {
      TransmitQueue to_receiver;
      TransmitQueue to_sender;
      handshake->poll_transmit(now, to_receiver);
      deliver_datagrams(to_receiver, [&](const Datagram& datagram) {
        server.handle_datagram(now, datagram, to_sender);
      });
      poll_receiver(to_sender);
      deliver_datagrams(to_sender, [&](const Datagram& datagram) {
        if (get_packet_kind(datagram.bytes) == PacketKind::handshake) {
          handshake->handle_datagram(now, datagram);
        }
      });
    }
    return decode_handshake_reply((*result)->reply)->session.has_value();
  };
  AttachRequest request;
  for (const char* connection_name : {"first", "second", "third", "fourth"}) {
    request = make_request(connection_name, kMaxAttachStreams);
    ASSERT_TRUE(attach_connection(request));
  }
  EXPECT_TRUE(attach_connection(request));
  // The same streams count again for another connection, and so do new ones for this connection.
  request.connection_name = "fifth";
  EXPECT_FALSE(attach_connection(request));
  request.connection_name = "fourth";
  request.streams = make_request("fourth", 1).streams;
  EXPECT_FALSE(attach_connection(request));
  EXPECT_THAT(errors, Contains(HasSubstr("may have 4096 streams in use")));
}

TEST_F(SenderLimitsTest, ClaimedReceiptsGrowTheStoreNoFasterThanAttachesMay) {
  add_sessions(Abuse::claim_receipts, 1);
  run_for(30s, 200ms);
  EXPECT_GT(attach_count, 4);
  // A range takes two bytes of a request.
  EXPECT_LT(2 * list_stored_runs().size(), get_attach_allowance(30s));
}

TEST_F(SenderLimitsTest, UnacknowledgedRejectionsStopAdmission) {
  add_sessions(Abuse::list_oversized, 8);
  run_for(2s);
  std::size_t byte_count = 0;
  for (const OutcomeRun& run : list_stored_runs()) {
    byte_count += kBytesPerEntry + run.rejection_reason.size();
  }
  EXPECT_THAT(byte_count / kBytesPerEntry,
              testing::AllOf(testing::Gt(kMaxEntryCount), testing::Lt(kMaxEntryCount * 9 / 8)));
  const ReceiverStatistics previous = get_statistics();
  run_for(1s);
  const ReceiverStatistics current = get_statistics();
  EXPECT_LT(current.packets_sent - previous.packets_sent,
            2 * (current.packets_received - previous.packets_received));
}

}  // namespace
}  // namespace pullwire::sim
