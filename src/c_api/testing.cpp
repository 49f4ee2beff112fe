// The test pair of the C ABI.
#include "pullwire/testing.hpp"

#include "c_api/conversions.hpp"
#include "runtime/forced_settlement.hpp"

using namespace pullwire;
using namespace pullwire::c_api;

namespace {

struct PairHandle : pullwire_test_pair {
  PairHandle() : pullwire_test_pair{} {}
  ~PairHandle() {
    pullwire_sender_free(sender);
    pullwire_receiver_free(receiver);
  }

  Status open_receiver(pullwire_receiver_options options) {
    const pullwire_credentials credentials{network->receiver_credentials};
    const pullwire_receipt_store memory_store{ReceiptStore::in_memory()};
    const char* listen = "127.0.0.1:0";
    options.struct_size = sizeof options;
    options.credentials = &credentials;
    options.listen = &listen;
    options.listen_count = 1;
    options.receipts = options.receipts != nullptr ? options.receipts : &memory_store;
    options.udp_only = true;
    return invoke_callback("pullwire_receiver_open",
                           [&] { return pullwire_receiver_open(&options, &receiver); });
  }

  Status open_sender(pullwire_sender_options options, const char* address) {
    const pullwire_credentials credentials{network->sender_credentials};
    const std::string name = network->receiver_credentials.name();
    const pullwire_connect_options target{sizeof target, name.c_str(), &address, 1};
    options.struct_size = sizeof options;
    options.credentials = &credentials;
    options.outbox_in_memory = options.outbox_directory == nullptr;
    options.udp_only = true;
    return invoke_callback("pullwire_sender_open", [&] {
      const pullwire_status status = pullwire_sender_open(&options, &sender);
      return status == PULLWIRE_OK ? pullwire_sender_connect(sender, &target, &connection) : status;
    });
  }

  std::unique_ptr<TestNetwork> network;
};

template <typename Options>
Options read_optional_options(const Options* options) {
  return options != nullptr ? read_options(options) : Options{};
}

}  // namespace

pullwire_status pullwire_test_pair_open(const pullwire_sender_options* sender_options,
                                        const pullwire_receiver_options* receiver_options,
                                        pullwire_test_pair** pair) {
  return call_guarded([&]() -> Status {
    check_not_null(static_cast<const void*>(pair), "pair");
    auto network = TestNetwork::open();
    if (!network) {
      return network.error();
    }
    auto handle = std::make_unique<PairHandle>();
    handle->network = std::move(*network);
    Status status = handle->open_receiver(read_optional_options(receiver_options));
    const auto address =
        status ? handle->network->start_relay(handle->receiver->addresses.front()) : status.error();
    status = address ? handle->open_sender(read_optional_options(sender_options), address->c_str())
                     : address.error();
    if (status) {
      *pair = handle.release();
    }
    return status;
  });
}

pullwire_status pullwire_test_pair_force_redelivery(pullwire_test_pair* pair, int64_t timeout) {
  return call_guarded([&] {
    return settle_next_message(dereference(pair, "pair").receiver->receiver, read_timeout(timeout),
                               [](Message& message) { message.release({}); });
  });
}

pullwire_status pullwire_test_pair_force_rejection(pullwire_test_pair* pair, uint32_t code,
                                                   const char* reason, int64_t timeout) {
  return call_guarded([&] {
    const std::string text = read_string(reason, "reason");
    return settle_next_message(dereference(pair, "pair").receiver->receiver, read_timeout(timeout),
                               [&](Message& message) { message.reject(code, text); });
  });
}

void pullwire_test_pair_set_outage(pullwire_test_pair* pair, int is_active) {
  static_cast<PairHandle*>(pair)->network->set_outage(is_active != 0);
}

void pullwire_test_pair_free(pullwire_test_pair* pair) {
  delete static_cast<PairHandle*>(pair);
}
