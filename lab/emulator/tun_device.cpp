#include "lab/emulator/tun_device.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <linux/if_tun.h>
#include <net/if.h>
#include <sys/ioctl.h>

namespace pullwire::lab {
namespace {

constexpr unsigned kTcpOffloads = TUN_F_CSUM | TUN_F_TSO4;
/// TUN_F_USO4 | TUN_F_USO6, which the headers of Linux 6.1 lack.
constexpr unsigned kUdpOffloads = 0x60;

}  // namespace

Result<TunDevice> create_tun_device(const std::string& name) {
  TunDevice device{UniqueDescriptor(::open("/dev/net/tun", O_RDWR | O_NONBLOCK | O_CLOEXEC))};
  const int descriptor = device.descriptor.get();
  ifreq request{};
  request.ifr_flags = IFF_TUN | IFF_NO_PI | IFF_VNET_HDR;
  name.copy(request.ifr_name, IFNAMSIZ - 1);
  if (descriptor < 0 || ::ioctl(descriptor, TUNSETIFF, &request) != 0 ||
      ::ioctl(descriptor, TUNSETOFFLOAD, kTcpOffloads) != 0) {
    return make_errno_error(fmt::format("cannot create {} through /dev/net/tun", name));
  }
  device.has_udp_segmentation =
      ::ioctl(descriptor, TUNSETOFFLOAD, kTcpOffloads | kUdpOffloads) == 0;
  return device;
}

}  // namespace pullwire::lab
