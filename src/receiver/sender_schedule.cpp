#include "receiver/sender_schedule.hpp"

#include "receiver/ownership/connection_record.hpp"
#include "receiver/shard_context.hpp"

namespace pullwire {

std::vector<SenderRecord*> SenderSchedule::list_awake_senders() const {
  std::vector<SenderRecord*> senders;
  senders.reserve(awake_senders_.size());
  for (const auto& [name, sender] : awake_senders_) {
    senders.push_back(sender);
  }
  return senders;
}

void SenderSchedule::wake_senders(Instant time) {
  while (!sleeping_senders_.empty() && sleeping_senders_.begin()->first.first <= time) {
    end_sleep(*sleeping_senders_.begin()->second);
  }
}

void SenderSchedule::begin_sleep(SenderRecord& sender, Instant wake_time) {
  remove_sender(sender);
  sender.wake_time = wake_time;
  sleeping_senders_.emplace(std::pair(wake_time, std::string_view(sender.name)), &sender);
}

void SenderSchedule::end_sleep(SenderRecord& sender) {
  sleeping_senders_.erase(
      {std::exchange(sender.wake_time, std::nullopt).value_or(kNever), sender.name});
  add_sender(sender);
  // A sleeping name has no message, so no other thread has read these meanwhile.
  for (ConnectionRecord* record : context_.list_records(sender.name)) {
    std::atomic<Instant>& expiry = record->get_source().check_expiry;
    expiry = std::max(expiry.load(), check_expiry_);
  }
}

}  // namespace pullwire
