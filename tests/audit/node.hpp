// What the audit's programs share: the journal, the payloads and the signals.
#pragma once

#include <sys/prctl.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <csignal>
#include <cstring>
#include <map>
#include <pullwire/pullwire.hpp>
#include <random>
#include <sstream>

namespace audit {

using namespace pullwire;
using namespace std::chrono_literals;

/// Recurs in every payload, so that the relay recognises plaintext.
inline constexpr std::string_view kPlaintextMarker = "audit-plaintext!";
inline constexpr std::uint64_t kMaxMessageSize = 1_MiB;

/// Set by SIGTERM and by SIGUSR1.
inline std::atomic<bool> has_close_request = false;
inline std::atomic<bool> has_user_signal = false;
/// Inverted by SIGUSR2, by SIGHUP and by SIGWINCH.
inline std::atomic<bool> is_suspended = false;
inline std::atomic<bool> is_holding = false;
inline std::atomic<bool> is_failing = false;

inline void configure_signals() {
  ::prctl(PR_SET_PDEATHSIG, SIGKILL);
  std::signal(SIGXFSZ, SIG_IGN);
  // ThreadSanitizer's std::signal omits SA_RESTART, and a write to the full journal pipe would
  // fail.
  struct sigaction action {};
  action.sa_handler = [](int number) {
    if (number == SIGUSR2) {
      is_suspended = !is_suspended;
    } else if (number == SIGHUP) {
      is_holding = !is_holding;
    } else if (number == SIGWINCH) {
      is_failing = !is_failing;
    } else {
      (number == SIGTERM ? has_close_request : has_user_signal) = true;
    }
  };
  action.sa_flags = SA_RESTART;
  for (const int number : {SIGTERM, SIGUSR1, SIGUSR2, SIGHUP, SIGWINCH}) {
    ::sigaction(number, &action, nullptr);
  }
}

using Flags = std::map<std::string, std::string>;

/// Removes the trailing arguments of the form --NAME=VALUE, and returns them by NAME.
inline Flags take_flags(std::vector<std::string>& arguments) {
  Flags flags;
  for (; arguments.back().starts_with("--"); arguments.pop_back()) {
    const std::size_t separator = arguments.back().find('=');
    flags[arguments.back().substr(2, separator - 2)] = arguments.back().substr(separator + 1);
  }
  return flags;
}

inline std::int64_t read_clock() {
  return std::chrono::steady_clock::now().time_since_epoch().count();
}

/// Writes "TIME PID FIELDS..." to standard output, a pipe that all processes share. One write of
/// up to PIPE_BUF bytes is atomic, so the journal's order agrees with causality.
template <typename... Fields>
void write_record(const Fields&... fields) {
  std::ostringstream line;
  line << read_clock() << ' ' << ::getpid();
  ((line << ' ' << fields), ...);
  const std::string text = line.str() + "\n";
  if (::write(STDOUT_FILENO, text.data(), text.size()) < 0) {
    std::abort();
  }
}

/// Makes no call into the library between two SIGUSR2 signals.
inline void wait_while_suspended() {
  if (is_suspended) {
    write_record("suspended");
    while (is_suspended) {
      ::usleep(2000);
    }
    write_record("resumed");
  }
}

template <typename T>
T require_value(Result<T> result) {
  if (!result) {
    write_record("failure", result.error().message);
    std::_Exit(1);
  }
  return std::move(*result);
}

inline Credentials load_credentials(const std::filesystem::path& directory) {
  return require_value(Credentials::load_files(
      {directory / "certificate.pem", directory / "private_key.pem", directory / "authority.pem"}));
}

inline std::string format_id(const MessageId& id) {
  return to_string(id.stream_id) + ":" + std::to_string(id.sequence);
}

inline void write_event(const Event& event) {
  const std::string peer_name = event.peer_name.empty() ? "-" : event.peer_name;
  for (const StreamRange& range : event.ranges) {
    write_record(to_string(event.kind), peer_name, to_string(range.stream_id),
                 range.sequences.begin, range.sequences.end);
  }
  if (event.ranges.empty()) {
    write_record(to_string(event.kind), peer_name, event.error ? event.error->message : "");
  }
  for (const SettledTags& tags : event.settled_tags) {
    const std::string stream_id = to_string(tags.stream_id);
    if (tags.through_tag) {
      write_record("through_tag", stream_id, *tags.through_tag);
    }
    for (const std::uint64_t tag : tags.later_tags) {
      write_record("later_tag", stream_id, tag);
    }
    write_record("settled_stream", stream_id);
  }
  if (event.kind == EventKind::outbox_behind) {
    write_record("settled_tags_end", peer_name);
  }
}

/// The payload is a function of `tag`: mostly small, sometimes empty, rarely the largest allowed.
inline std::vector<std::byte> make_payload(std::uint64_t tag) {
  std::mt19937_64 random(tag);
  const std::uint64_t size_class = random() % 400;
  const std::uint64_t limit = size_class < 3 ? kMaxMessageSize : size_class < 40 ? 64_KiB : 3_KiB;
  std::vector<std::byte> payload(size_class == 0 ? limit : size_class > 390 ? 0 : random() % limit);
  for (std::size_t offset = 0; offset < payload.size(); offset += 8) {
    const std::uint64_t word = random();
    const void* source = offset % 256 < kPlaintextMarker.size()
                             ? static_cast<const void*>(&kPlaintextMarker[offset % 256])
                             : &word;
    std::memcpy(&payload[offset], source, std::min<std::size_t>(8, payload.size() - offset));
  }
  return payload;
}

}  // namespace audit
