#include "sender/session/control_transmitter.hpp"

namespace pullwire {
namespace {

/// A session counts as active for this long after its last data. One that waits repeats its
/// requests at least this often.
constexpr Duration kActivityInterval = 1s;
constexpr Duration kIdleMtuProbeDelay = 30s;
/// A session without connections may last only for a diagnostic attach, and many may follow it. It
/// leaves its backup uplinks alone for this long.
constexpr Duration kFirstBackupProbeDelay = 10s;

}  // namespace

void ControlTransmitter::mark_progress(Instant now) {
  poll_count_ = 0;
  progress_time_ = now;
}

void ControlTransmitter::apply_window(Instant now, const WindowFrame& window) {
  allowance_.change_interval(now, state_.window.control_interval, window.control_interval);
  if (window.credit_limit > state_.window.credit_limit) {
    mark_progress(now);
  }
  // The receiver gives standing credit to another sender only once it hears of the reduction.
  if (window.standing_credit < state_.window.standing_credit) {
    writer_.request_status();
  }
}

Instant ControlTransmitter::send_control(Instant now, TransmitQueue& output) {
  if (state_.data_send_time > progress_time_) {
    mark_progress(state_.data_send_time);
  }
  // Probes in flight can postpone every poll, and they do not repeat a list that was ignored.
  if (now >= poll_time_ + std::max(kActivityInterval, state_.window.control_interval)) {
    state_.connections.repeat_requests();
    poll_time_ = now;
  }
  update_roles(now);
  const Instant request_time = request_credit(now);
  send_due_frames(now, output);
  const bool are_probes_due = std::exchange(are_probes_due_, false);
  for (const auto& path : state_.paths) {
    if ((are_probes_due || path->pending_challenge) && !path->is_retired()) {
      send_probe(now, *path, output);
    }
  }
  // One packet of every session takes half of the link for a tenth of the interval.
  const Duration offset = from_seconds(phase_ * to_seconds(state_.window.control_interval) / 10);
  while (true) {
    const Task task = find_next_task(now);
    const Instant send_time = std::max(task.time == kNever ? kNever : task.time + offset,
                                       allowance_.get_send_time(state_.window.control_interval));
    if (send_time > now) {
      return std::min(request_time, send_time);
    }
    allowance_.count_packet(now, state_.window.control_interval);
    run_task(now, task, output);
  }
}

bool ControlTransmitter::is_active(Instant now) const {
  return !is_presumed_reset_ &&
         (now < state_.data_send_time + kActivityInterval || state_.connections.is_waiting());
}

void ControlTransmitter::update_roles(Instant now) {
  const PathSet& paths = state_.paths;
  const bool is_session_active =
      is_active(now) || now < start_time_ + kActivityInterval || state_.context.is_diagnostic;
  // While no path is usable, the reply path is the one that has worked last.
  const SenderPath* main_path =
      paths.get_control_path() != nullptr ? paths.get_control_path() : &paths.get_reply_path();
  for (const auto& path : paths) {
    if (path->is_retired()) {
      continue;
    }
    PathRole role = path->is_usable() ? PathRole::spare : PathRole::dead;
    if (path->is_backup() && !paths.uses_backups() && !state_.context.is_diagnostic) {
      role = PathRole::backup;
    } else if (is_session_active) {
      role = PathRole::active;
    } else if (path.get() == main_path && state_.connections.has_connections()) {
      role = PathRole::main;
    }
    path->get_keep_alive().set_role(now, role);
  }
}

bool ControlTransmitter::is_unused_backup(const SenderPath& path) const {
  return path.get_keep_alive().get_role() == PathRole::backup && !path.has_sent();
}

Instant ControlTransmitter::request_credit(Instant now) {
  const std::uint64_t demand = state_.get_demand();
  const StatusFrame& last = writer_.get_last_status();
  std::uint64_t expected_limit = last.spent + last.backlog;
  // The grant for an open request also tops up the standing credit.
  expected_limit += expected_limit > state_.window.credit_limit ? state_.window.standing_credit : 0;
  if (demand <= state_.credit.get_held() || state_.credit.get_spent() + demand <= expected_limit) {
    return kNever;
  }
  // A lagging receiver would read several requests at once, and each adds to its load.
  const Instant request_time = writer_.get_status_time() + state_.get_receiver_lag();
  if (now < request_time) {
    return request_time;
  }
  writer_.request_status();
  return kNever;
}

Instant ControlTransmitter::get_poll_time() const {
  const PathSet& paths = state_.paths;
  if (!state_.connections.is_waiting() || std::ranges::any_of(paths, [](const auto& path) {
        return path->is_usable() && path->has_unanswered_packet();
      })) {
    return kNever;
  }
  const Duration interval =
      std::max(kMinTimeout, paths.get_control_path()->get_ack_timeout(paths.get_reply_path(),
                                                                      2 * state_.get_ack_delay()));
  const Duration max_interval = std::max(kMaxPollInterval, 2 * state_.window.output_delay);
  return std::max(progress_time_, writer_.get_send_time()) +
         std::min(max_interval, interval * (1U << std::min(poll_count_, 8U)));
}

ControlTransmitter::Task ControlTransmitter::find_next_task(Instant now) const {
  const PathSet& paths = state_.paths;
  const bool is_waiting = state_.connections.is_waiting();
  Task next;
  const auto add_task = [&](const Task& task) { next = task.time < next.time ? task : next; };
  if (paths.get_control_path() != nullptr) {
    const bool has_new_reply_path =
        is_waiting && paths.get_reply_path().get_index() != writer_.get_last_status().reply_path;
    if (writer_.is_repeat_due() || has_new_reply_path) {
      add_task({writer_.get_status_time(), Task::Kind::status});
    }
    add_task({get_poll_time(), Task::Kind::poll});
  }
  const bool is_session_active = is_active(now);
  const Instant outage_time = paths.get_outage_time();
  for (const auto& path : paths) {
    // A backup is of no interest before a path of another uplink has failed.
    const bool is_active_path =
        is_session_active &&
        (path->get_keep_alive().get_role() != PathRole::backup || !paths.has_data_path());
    ProbeUrgency urgency = is_active_path ? ProbeUrgency::active : ProbeUrgency::idle;
    if (is_active_path && !path->is_usable() && !paths.has_substitute(*path)) {
      urgency = ProbeUrgency::needed;
    }
    const bool is_postponed =
        is_unused_backup(*path) && !state_.connections.has_connections() && paths.has_data_path();
    add_task({std::max(path->get_probe_time(urgency, paths.get_reply_path(), state_.get_ack_delay(),
                                            outage_time),
                       is_postponed ? start_time_ + kFirstBackupProbeDelay : Instant::min()),
              Task::Kind::probe, path.get()});
    if (!path->is_usable() || path->get_route().is_tcp) {
      continue;
    }
    const bool is_diagnostic = state_.context.is_diagnostic;
    const Instant probe_time = path->get_mtu_search().get_probe_time(!is_diagnostic);
    if (is_active_path || is_diagnostic) {
      add_task({probe_time, Task::Kind::mtu_probe, path.get()});
    } else if (path->drops_full_packets()) {
      add_task({probe_time + std::max(kIdleMtuProbeDelay, path->get_keep_alive().get_interval()),
                Task::Kind::mtu_probe, path.get()});
    }
  }
  return next;
}

void ControlTransmitter::run_task(Instant now, const Task& task, TransmitQueue& output) {
  switch (task.kind) {
    case Task::Kind::poll:
      ++poll_count_;
      poll_time_ = now;
      state_.connections.repeat_requests();
      [[fallthrough]];
    case Task::Kind::status:
      state_.connections.repeat_attaches();
      writer_.request_status();
      send_due_frames(now, output);
      break;
    case Task::Kind::probe:
      send_probe(now, *task.path, output);
      break;
    case Task::Kind::mtu_probe:
      send_mtu_probe(now, *task.path, output);
      break;
  }
}

void ControlTransmitter::send_due_frames(Instant now, TransmitQueue& output) {
  SenderPath* path = state_.paths.get_control_path();
  while (path != nullptr && (writer_.is_status_due() || state_.connections.has_due_frames())) {
    PacketBuilder builder = writer_.start_packet(*path, kBaseDatagramSize, output);
    writer_.write_status(now, *path, builder.get_writer());
    state_.connections.write_due_frames(now, builder.get_writer());
    writer_.finish_packet(now, *path, builder);
  }
}

void ControlTransmitter::send_probe(Instant now, SenderPath& path, TransmitQueue& output) {
  path.mark_probe_sent(now);
  PacketBuilder builder = writer_.start_packet(path, kBaseDatagramSize, output);
  write_frame(builder.get_writer(), FrameType::ping);
  if (const auto token = std::exchange(path.pending_challenge, std::nullopt)) {
    write_frame(builder.get_writer(), FrameType::path_response, *token);
  }
  writer_.write_status(now, path, builder.get_writer(), true);
  writer_.finish_packet(now, path, builder);
  output.mark_probe();
}

void ControlTransmitter::send_mtu_probe(Instant now, SenderPath& path, TransmitQueue& output) {
  const Duration timeout =
      kMinTimeout + 3 * path.get_round_trip_time(state_.paths.get_reply_path());
  if (const std::uint32_t size = path.get_mtu_search().start_probe(now, timeout); size != 0) {
    PacketBuilder builder =
        writer_.start_packet(path, size - path.get_route().get_header_size(), output);
    ByteWriter& writer = builder.get_writer();
    std::ranges::fill(writer.claim_bytes(writer.get_remaining()), std::byte{});
    writer_.finish_packet(now, path, builder, {.is_mtu_probe = true});
  }
}

void ControlTransmitter::send_close(Instant now, const Error& error, TransmitQueue& output) {
  for (const auto& path : state_.paths) {
    if (!path->is_retired() && !is_unused_backup(*path)) {
      PacketBuilder builder = writer_.start_packet(*path, kBaseDatagramSize, output);
      writer_.write_status(now, *path, builder.get_writer());
      write_frame(builder.get_writer(), CloseFrame{.error = error});
      state_.connections.write_report(now, builder.get_writer());
      writer_.finish_packet(now, *path, builder);
    }
  }
}

}  // namespace pullwire
