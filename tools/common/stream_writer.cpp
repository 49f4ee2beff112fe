#include "common/stream_writer.hpp"

#include <poll.h>
#include <unistd.h>

#include "runtime/os/system.hpp"

namespace pullwire::tool {

StreamWriter::StreamWriter(int descriptor) : descriptor_(descriptor) {
  std::thread([this] { run_writer(); }).detach();
}

bool StreamWriter::add_text(std::string text, std::size_t backlog_limit) {
  const std::lock_guard lock(mutex_);
  if (backlog_size_ > backlog_limit) {
    return false;
  }
  if (backlog_.empty()) {
    write_start_ = read_clock();
  }
  backlog_size_ += text.size();
  backlog_.push_back(std::move(text));
  changed_.notify_all();
  return true;
}

bool StreamWriter::wait_until_written(Duration timeout) {
  std::unique_lock lock(mutex_);
  while (!backlog_.empty() && read_clock() < write_start_ + timeout) {
    changed_.wait_until(lock, Instant(write_start_ + timeout));
  }
  return backlog_.empty();
}

bool StreamWriter::has_failed() {
  const std::lock_guard lock(mutex_);
  return has_failed_;
}

void StreamWriter::run_writer() {
  std::unique_lock lock(mutex_);
  while (true) {
    changed_.wait(lock, [&] { return !backlog_.empty(); });
    const std::string& text = backlog_.front();
    lock.unlock();
    const bool is_written = write_text(text);
    lock.lock();
    has_failed_ = has_failed_ || !is_written;
    backlog_size_ -= text.size();
    backlog_.pop_front();
    write_start_ = read_clock();
    changed_.notify_all();
  }
}

bool StreamWriter::write_text(std::string_view text) const {
  while (!text.empty()) {
    const ssize_t count = write(descriptor_, text.data(), text.size());
    if (count >= 0) {
      text.remove_prefix(static_cast<std::size_t>(count));
    } else if (errno == EAGAIN || errno == EINTR) {
      pollfd request{.fd = descriptor_, .events = POLLOUT};
      poll(&request, 1, -1);
    } else {
      return false;
    }
  }
  return true;
}

}  // namespace pullwire::tool
