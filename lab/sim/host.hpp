// The parts that every simulated machine has.
#pragma once

#include "lab/fake_crypto/fake_tls_engine.hpp"
#include "lab/fake_disk/fake_disk.hpp"
#include "lab/sim/environment.hpp"
#include "lab/sim/process.hpp"

namespace pullwire::sim {

class Host : public Endpoint {
 public:
  Process& get_process() { return process_; }
  const Process& get_process() const { return process_; }
  Instant read_clock() const { return process_.read_clock(); }
  lab::FakeDisk& get_disk() { return *active_disk_; }

 protected:
  /// `name` is the name in the host's certificate.
  Host(Environment& environment, const std::string& name)
      : environment_(environment),
        random_(environment.make_random()),
        disk_(random_.draw_value<std::uint64_t>()),
        tls_engine_(name, random_),
        process_(environment.get_loop(), environment.draw_clock_offset()) {}

  Environment& environment_;
  SeededSource random_;
  lab::FakeDisk disk_;
  /// After a revert, the disk of the snapshot.
  lab::FakeDisk* active_disk_ = &disk_;
  FakeTlsEngine tls_engine_;
  Process process_;
};

}  // namespace pullwire::sim
