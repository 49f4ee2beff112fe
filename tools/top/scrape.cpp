#include "top/scrape.hpp"

#include <fmt/format.h>

#include <asio/ip/tcp.hpp>
#include <ranges>

#include "common/errors.hpp"
#include "runtime/net/socket_address.hpp"

namespace pullwire::tool {
namespace {

constexpr Duration kFetchTimeout = 5s;
constexpr std::size_t kMaxResponseSize = 256_MiB;

bool consume_prefix(std::string_view& text, std::string_view prefix) {
  const bool has_prefix = text.starts_with(prefix);
  text.remove_prefix(has_prefix ? prefix.size() : 0);
  return has_prefix;
}

/// pullwire's label values need no escapes.
std::string find_label(std::string_view labels, std::string_view name) {
  for (const char separator : {'{', ','}) {
    const std::string prefix = fmt::format("{}{}=\"", separator, name);
    if (const std::size_t start = labels.find(prefix); start != std::string_view::npos) {
      labels.remove_prefix(start + prefix.size());
      return std::string(labels.substr(0, labels.find('"')));
    }
  }
  return {};
}

void parse_line(std::string_view line, Scrape& scrape) {
  const bool is_sender = consume_prefix(line, "pullwire_sender_");
  if (!is_sender && !consume_prefix(line, "pullwire_receiver_")) {
    return;
  }
  const double value = std::strtod(std::string(line.substr(line.rfind('}') + 1)).c_str(), nullptr);
  const bool is_path = consume_prefix(line, "path_");
  if (!is_path && !consume_prefix(line, "peer_")) {
    return;
  }
  const std::string name(line.substr(0, line.find('{')));
  PeerMetrics& peer = scrape[{is_sender ? "sender" : "receiver", find_label(line, "peer")}];
  if (is_path && name == "info") {
    peer.routes[find_label(line, "path")] = {find_label(line, "uplink"),
                                             find_label(line, "address")};
  } else if (is_path) {
    peer.paths[find_label(line, "path")][name] = value;
  } else if (name == "limiter") {
    peer.limiter = find_label(line, "limiter");
  } else if (name == "receiver_info") {
    peer.receiver = find_label(line, "receiver");
  } else {
    peer.values[name] = value;
  }
}

}  // namespace

std::string fetch_metrics(const std::string& address) {
  const HostAndPort endpoint = get_value(parse_host_and_port(address));
  asio::ip::tcp::iostream stream;
  stream.expires_after(kFetchTimeout);
  stream.connect(endpoint.host, std::to_string(endpoint.port));
  stream << "GET /metrics HTTP/1.0\r\nHost: " << address << "\r\n\r\n" << std::flush;
  std::string response;
  std::array<char, 65536> block{};
  while (stream && response.size() <= kMaxResponseSize) {
    stream.read(block.data(), block.size());
    response.append(block.data(), static_cast<std::size_t>(stream.gcount()));
  }
  if (stream.error() != asio::error::eof) {
    throw std::runtime_error(
        fmt::format("cannot read http://{}/metrics: {}; is the process running with --metrics?",
                    address, stream ? "the response is too large" : stream.error().message()));
  }
  if (response.find("\npullwire_") == std::string::npos) {
    throw std::runtime_error(fmt::format("http://{}/metrics has no pullwire metrics", address));
  }
  return response.substr(std::min(response.find("\r\n\r\n"), response.size()));
}

Scrape parse_metrics(std::string_view text) {
  Scrape scrape;
  for (const auto line : std::views::split(text, '\n')) {
    parse_line({line.begin(), line.end()}, scrape);
  }
  return scrape;
}

}  // namespace pullwire::tool
