#include <linux/filter.h>
#include <linux/seccomp.h>
#include <sys/prctl.h>
#include <sys/syscall.h>

#include "runtime/net/tcp_stream.hpp"
#include "runtime/net/udp_socket.hpp"
#include "tests/runtime/endpoints.hpp"

namespace pullwire {
namespace {

/// Makes `setsockopt` fail with ENOPROTOOPT on the calling thread. Returns whether that succeeded.
bool inject_setsockopt_failure() {
  std::array<sock_filter, 4> filter = {{
      BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(seccomp_data, nr)),
      BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, SYS_setsockopt, 0, 1),
      BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ERRNO | ENOPROTOOPT),
      BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW),
  }};
  const sock_fprog program{filter.size(), filter.data()};
  return prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0) == 0 &&
         prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &program) == 0;
}

TEST(SocketOptions, ErrorNamesTheOption) {
  std::thread([] {
    ASSERT_TRUE(inject_setsockopt_failure());
    const Address address = Address::from_ipv4((127U << 24U) + 1, 0);
    EXPECT_THAT(UdpSocket::open_uplink("", address),
                IsError(ErrorCode::network, "IP_MTU_DISCOVER"));
    EXPECT_THAT(open_stream_socket(address, "cubic"), IsError(ErrorCode::network, "TCP_NODELAY"));
  }).join();
}

}  // namespace
}  // namespace pullwire
