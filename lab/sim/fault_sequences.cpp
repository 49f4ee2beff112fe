// Faults of several steps, which independent draws would rarely put in this order.
#include "lab/sim/fault_injector.hpp"

namespace pullwire::sim {

void FaultInjector::schedule_step(Duration delay, Callback step) {
  world_.get_environment().get_loop().schedule_after(
      delay, [this, sender = sender_, receiver = receiver_, run_step = std::move(step)] {
        if (!is_healed_) {
          sender_ = sender;
          receiver_ = receiver;
          run_step();
        }
      });
}

void FaultInjector::send_small_message() {
  world_.get_senders()[sender_].send_message(
      {.size = 100,
       .aggregator =
           get_aggregator() % world_.get_config().scenario.aggregators.count_connections(),
       .is_ordered = random_.draw_chance(0.8)});
}

void FaultInjector::restart_sender() {
  world_.kill_sender(sender_);
  world_.start_sender(sender_);
}

void FaultInjector::schedule_restarts(Duration interval, std::uint32_t count) {
  for (std::uint32_t index = 0; index < count; ++index) {
    schedule_step(interval * index, [this] {
      restart_sender();
      send_small_message();
    });
  }
}

bool FaultInjector::restart_repeatedly() {
  const Duration interval = random_.draw_log_duration(5ms, 500ms);
  schedule_restarts(interval, random_.draw_choice({3U, 12U, 80U}));
  return true;
}

bool FaultInjector::restart_second_sender() {
  if (!world_.get_config().has_clone_host) {
    return false;
  }
  const Duration interval = random_.draw_log_duration(20ms, 500ms);
  const std::uint32_t count = random_.draw_choice({25U, 50U, 100U});
  sender_ = 0;
  if (random_.draw_chance(0.5)) {
    const Duration length = interval * random_.draw_between(1, count);
    schedule_step(random_.draw_duration({}, interval * count), [this, length] {
      isolate_sender(length);
      send_small_message();
    });
  }
  schedule_step(interval * count, [this] { send_small_message(); });
  clone_outbox();
  sender_ = get_clone_index();
  schedule_restarts(interval, count);
  return true;
}

bool FaultInjector::lose_attach_reply() {
  const auto cut_reply = [this, sender = sender_, receiver = receiver_] {
    if (is_healed_) {
      return;
    }
    sender_ = sender;
    receiver_ = receiver;
    const Duration length = random_.draw_log_duration(1ms, 500ms);
    isolate_sender(length);
    // Each of these makes the sender abandon its handshake.
    schedule_step(length / 2, [this] {
      (this->*random_.draw_choice({&FaultInjector::kill_sender, &FaultInjector::kill_receiver,
                                   &FaultInjector::remove_uplink}))();
    });
  };
  world_.get_receivers()[receiver_].call_at_next_attach(get_sender_host().get_config().name,
                                                        cut_reply);
  return true;
}

bool FaultInjector::restore_both_ends() {
  return restore_outbox() && restore_receipts() &&
         (random_.draw_chance(0.5) || lose_attach_reply());
}

bool FaultInjector::restore_repeatedly() {
  if (!world_.get_config().scenario.durable) {
    return false;
  }
  const Duration interval = random_.draw_log_duration(50ms, 1s);
  for (std::uint32_t index = random_.draw_between(2, 8); index > 0; --index) {
    schedule_step(interval * (index - 1), [this] {
      // Backups of what a restore replaces let the two ends return to different histories.
      take_snapshots();
      if (random_.draw_chance(0.7)) {
        restore_outbox();
      }
      if (random_.draw_chance(0.6)) {
        restore_receipts();
      }
      if (random_.draw_chance(0.5)) {
        lose_attach_reply();
      }
      world_.start_receiver(receiver_);
      restart_sender();
      send_small_message();
    });
  }
  return true;
}

bool FaultInjector::restore_old_backups() {
  if (!world_.get_config().scenario.durable) {
    return false;
  }
  const Duration interval = random_.draw_log_duration(20ms, 300ms);
  const std::uint32_t restart_count = random_.draw_between(4, 30);
  const auto backups = std::make_shared<std::vector<DiskSnapshot>>(1);
  // The backups are of one stream, and each has a pending message that the previous one lacks.
  for (std::uint32_t index = 0; index < 3; ++index) {
    schedule_step(interval * index, [this, backups] {
      send_small_message();
      schedule_step(world_.get_config().host_model.disk_delay.high, [this, backups] {
        backups->push_back(world_.take_snapshot(get_sender_host().get_disk()));
      });
    });
  }
  schedule_step(interval * 3, [=, this] {
    schedule_restarts(interval, restart_count);
    if (sender_ == 0 && world_.get_config().has_clone_host && random_.draw_chance(0.5)) {
      sender_ = get_clone_index();
    }
    for (std::uint32_t index = 0; index < 4; ++index) {
      schedule_step(interval * (restart_count + 2 * index), [this, backups, interval] {
        world_.restore_outbox(sender_, draw_snapshot(*backups));
        if (random_.draw_chance(0.3)) {
          isolate_sender(interval * 3 / 2);
        } else if (random_.draw_chance(0.3)) {
          lose_attach_reply();
        }
        schedule_restarts(interval, 2);
      });
    }
  });
  return true;
}

bool FaultInjector::restore_drained_store() {
  const WorldConfig& config = world_.get_config();
  if (!config.has_clone_host || config.receipt_mode == ReceiptMode::memory || !drain_receiver()) {
    return false;
  }
  sender_ = 0;
  const Duration interval = random_.draw_log_duration(50ms, 1s);
  schedule_step(interval, [this, interval] {
    isolate_sender(3 * interval);
    send_small_message();
    const ApplicationStore* store = world_.get_store(get_aggregator());
    schedule_step(2 * interval,
                  [this, store, rows = store != nullptr ? store->take_backup() : RowMap(),
                   backup = world_.take_snapshot(get_receiver_host().get_disk())] {
                    world_.kill_sender(get_clone_index());
                    if (store != nullptr) {
                      world_.restore_database(get_aggregator(), rows);
                    } else {
                      world_.restore_receipts(receiver_, backup);
                    }
                    world_.start_receiver(receiver_);
                  });
    schedule_step(interval / 2, [this] {
      clone_outbox();
      world_.start_sender(get_clone_index());
      world_.start_receiver(receiver_);
    });
  });
  return true;
}

}  // namespace pullwire::sim
