#include "lab/peers/tcp_worker.hpp"

#include <sys/epoll.h>
#include <sys/socket.h>

#include <algorithm>
#include <array>

#include "lab/load/identities.hpp"

namespace pullwire::lab {
namespace {

constexpr std::size_t kScratchSize = 256_KiB;
constexpr std::size_t kMaxEventCount = 16;
/// An ack goes on this many streams: those that last brought a chunk.
constexpr std::size_t kAckCopyCount = 2;

bool watch_descriptor(const UniqueDescriptor& poller, int descriptor, std::uint32_t events) {
  epoll_event event{.events = events, .data = {.fd = descriptor}};
  return epoll_ctl(poller.get(), EPOLL_CTL_ADD, descriptor, &event) == 0;
}

}  // namespace

Result<std::unique_ptr<TcpWorker>> TcpWorker::open(const TcpServer& server) {
  auto poller = adopt_descriptor(epoll_create1(EPOLL_CLOEXEC), "epoll_create1");
  auto inbox_signal = open_event_descriptor();
  if (!poller || !inbox_signal) {
    return poller ? inbox_signal.error() : poller.error();
  }
  if (!watch_descriptor(*poller, server.listener.get(), EPOLLIN | EPOLLEXCLUSIVE) ||
      !watch_descriptor(*poller, inbox_signal->get(), EPOLLIN)) {
    return make_errno_error("epoll_ctl");
  }
  return std::make_unique<TcpWorker>(server, *std::move(poller), *std::move(inbox_signal));
}

TcpWorker::TcpWorker(const TcpServer& server, UniqueDescriptor poller,
                     UniqueDescriptor inbox_signal)
    : server_(server),
      scenario_(server.application.get_context().get_scenario()),
      max_message_size_(server.application.get_context().get_workload().get_max_size()),
      poller_(std::move(poller)),
      inbox_signal_(std::move(inbox_signal)),
      queue_(server.application.get_model()),
      scratch_(kScratchSize),
      discarded_(kMaxChunkLength) {}

void TcpWorker::run_until(const std::stop_token& stop) {
  // A worker whose application lags stops reading, which closes the senders' windows. Half of the
  // memory budget is left for partial messages.
  const std::uint64_t max_held_bytes =
      scenario_.aggregators.memory_budget_bytes / 2 / server_.workers.size();
  while (!stop.stop_requested()) {
    const Duration timeout = server_.application.get_wait_timeout(queue_);
    if (held_bytes_ > max_held_bytes) {
      std::this_thread::sleep_for(timeout);
    } else if (!paused_sessions_.empty() && has_free_memory()) {
      resume_session(*paused_sessions_.front());
      wait_and_read(Duration::zero());
    } else {
      wait_and_read(timeout);
    }
    settle_ready_messages();
    flush_acks();
  }
}

std::uint64_t TcpWorker::take_peak_bytes() {
  return peak_bytes_.exchange(unconsumed_bytes_);
}

void TcpWorker::wait_and_read(Duration timeout) {
  std::array<epoll_event, kMaxEventCount> events{};
  const timespec interval = to_timespec(timeout);
  const int count = epoll_pwait2(poller_.get(), events.data(), events.size(), &interval, nullptr);
  for (const epoll_event& event : std::span(events).first(std::max(count, 0))) {
    const int descriptor = event.data.fd;
    if (descriptor == server_.listener.get()) {
      accept_connection();
    } else if (descriptor == inbox_signal_.get()) {
      adopt_connections();
    } else {
      handle_readable(connections_.at(descriptor));
    }
  }
}

void TcpWorker::accept_connection() {
  UniqueDescriptor socket(
      accept4(server_.listener.get(), nullptr, nullptr, SOCK_NONBLOCK | SOCK_CLOEXEC));
  if (socket) {
    add_connection(std::make_unique<TlsStream>(std::move(socket), server_.credentials, ""));
  }
}

TcpWorker::Connection& TcpWorker::add_connection(std::unique_ptr<TlsStream> stream) {
  const int descriptor = stream->get_descriptor();
  PW_CHECK(watch_descriptor(poller_, descriptor, EPOLLIN));
  return connections_[descriptor] = {std::move(stream)};
}

std::unique_ptr<TlsStream> TcpWorker::remove_connection(int descriptor) {
  epoll_ctl(poller_.get(), EPOLL_CTL_DEL, descriptor, nullptr);
  auto [stream, session] = std::move(connections_.extract(descriptor).mapped());
  if (session != nullptr) {
    std::erase(session->streams, stream.get());
  }
  return std::move(stream);
}

void TcpWorker::handle_readable(Connection& connection) {
  if (connection.session != nullptr && !admit_session(*connection.session)) {
    return;
  }
  TlsStream& stream = *connection.stream;
  stream.receive_input(scratch_);
  if (connection.session != nullptr) {
    read_chunks(connection);
  } else if (stream.is_established()) {
    stream.retain_input();
    dispatch_connection(remove_connection(stream.get_descriptor()));
  } else if (stream.has_failed()) {
    remove_connection(stream.get_descriptor());
  }
}

bool TcpWorker::has_free_memory() const {
  // Admitted sessions may start further messages, so a quarter of the budget is left for those.
  return held_bytes_ + reserved_bytes_ <=
         scenario_.aggregators.memory_budget_bytes * 3 / 4 / server_.workers.size();
}

bool TcpWorker::admit_session(Session& session) {
  if (!session.is_paused && session.reassembler.get_reserved_bytes() == 0 && !has_free_memory()) {
    session.is_paused = true;
    paused_sessions_.push_back(&session);
    for (const TlsStream* stream : session.streams) {
      epoll_ctl(poller_.get(), EPOLL_CTL_DEL, stream->get_descriptor(), nullptr);
    }
  }
  return !session.is_paused;
}

void TcpWorker::resume_session(Session& session) {
  std::erase(paused_sessions_, &session);
  session.is_paused = false;
  for (const TlsStream* stream : session.streams) {
    PW_CHECK(watch_descriptor(poller_, stream->get_descriptor(), EPOLLIN));
  }
}

void TcpWorker::dispatch_connection(std::unique_ptr<TlsStream> stream) {
  if (const auto gateway = parse_gateway_name(stream->get_peer_name())) {
    TcpWorker& owner = *server_.workers[*gateway % server_.workers.size()];
    const std::lock_guard lock(owner.inbox_mutex_);
    owner.inbox_.emplace_back(*gateway, std::move(stream));
    set_event_descriptor(owner.inbox_signal_);
  }
}

void TcpWorker::adopt_connections() {
  std::unique_lock lock(inbox_mutex_);
  clear_event_descriptor(inbox_signal_);
  auto arrivals = std::exchange(inbox_, {});
  lock.unlock();
  for (auto& [gateway, stream] : arrivals) {
    Session& session =
        sessions_.try_emplace(gateway, Session{gateway, Reassembler(scenario_.load.ordered)})
            .first->second;
    // The new stream's first input may start a message, whose rest needs the other streams.
    if (session.is_paused) {
      resume_session(session);
    }
    session.streams.push_back(stream.get());
    Connection& connection = add_connection(std::move(stream));
    connection.session = &session;
    read_chunks(connection);
  }
}

void TcpWorker::read_chunks(Connection& connection) {
  TlsStream& stream = *connection.stream;
  const Reassembler& reassembler = connection.session->reassembler;
  reserved_bytes_ -= reassembler.get_reserved_bytes();
  ChunkHeader chunk;
  bool is_valid = true;
  while (is_valid) {
    const std::size_t size = stream.read_plaintext(std::as_writable_bytes(std::span(&chunk, 1)));
    if (size == 0) {
      break;
    }
    is_valid = size == sizeof chunk && read_chunk(stream, *connection.session, chunk);
  }
  reserved_bytes_ += reassembler.get_reserved_bytes();
  if (!is_valid || stream.has_failed()) {
    remove_connection(stream.get_descriptor());
  }
}

bool TcpWorker::read_chunk(TlsStream& stream, Session& session, const ChunkHeader& chunk) {
  if (std::uint64_t{chunk.message_size} + chunk.saved_size > max_message_size_ ||
      chunk.length > kMaxChunkLength ||
      std::uint64_t{chunk.offset} + chunk.length > chunk.message_size) {
    return false;
  }
  unconsumed_bytes_ -= session.reassembler.skip_messages(chunk);
  const auto destination = session.reassembler.locate_chunk(chunk);
  const auto output = destination.value_or(std::span(discarded_).first(chunk.length));
  if (!output.empty() && stream.read_plaintext(output) != output.size()) {
    return false;
  }
  const auto position = std::ranges::find(session.streams, &stream);
  std::rotate(session.streams.begin(), position, position + 1);
  if (destination) {
    const std::uint64_t unconsumed = unconsumed_bytes_ += session.reassembler.commit_chunk(chunk);
    if (unconsumed > peak_bytes_) {
      peak_bytes_ = unconsumed;
    }
  } else if (const auto ack = session.reassembler.find_ack(chunk.index)) {
    queue_ack(session, *ack);
  }
  while (auto message = session.reassembler.pop_message()) {
    if (message->saved_size != 0 &&
        !codec_.decompress_in_place(message->get_payload(), message->saved_size, false)) {
      return false;
    }
    const bool is_resent = message->is_resent;
    hand_over_message(session, *std::move(message), is_resent);
  }
  return true;
}

void TcpWorker::hand_over_message(Session& session, AssembledMessage message, bool redelivered) {
  AggregatorApplication& application = server_.application;
  const auto hand_over =
      application.record_hand_over(application.get_context().get_time(), session.gateway,
                                   message.index, message.get_payload(), redelivered);
  if (!hand_over) {
    unconsumed_bytes_ -= message.size;
    return;
  }
  held_bytes_ += message.size;
  queue_.push_message({std::move(message), *hand_over, &session}, hand_over->key,
                      application.get_context().get_time());
}

void TcpWorker::settle_ready_messages() {
  while (!queue_.empty()) {
    auto held = queue_.pop_message(server_.application.get_context().get_time());
    if (!held) {
      break;
    }
    held_bytes_ -= held->message.size;
    if (held->hand_over.decision == Decision::release) {
      hand_over_message(*held->session, std::move(held->message), true);
      continue;
    }
    server_.application.record_settlement(held->hand_over);
    unconsumed_bytes_ -= held->message.size;
    const AckFrame ack{held->message.index, held->hand_over.decision == Decision::reject ? 1U : 0U};
    held->session->reassembler.record_ack(ack);
    queue_ack(*held->session, ack);
  }
}

void TcpWorker::queue_ack(Session& session, const AckFrame& ack) {
  session.acks.push_back(ack);
  if (!std::exchange(session.has_output, true)) {
    sessions_with_output_.push_back(&session);
  }
}

void TcpWorker::flush_acks() {
  for (Session* session : sessions_with_output_) {
    session->has_output = false;
    std::size_t copy_count = 0;
    for (TlsStream* stream : session->streams) {
      if (copy_count++ < kAckCopyCount && !session->acks.empty()) {
        stream->write_plaintext(std::as_bytes(std::span(session->acks)));
      }
      stream->flush_output();
      session->has_output |= stream->get_pending_size() > 0;
    }
    session->acks.clear();
  }
  std::erase_if(sessions_with_output_, [](const Session* session) { return !session->has_output; });
}

}  // namespace pullwire::lab
