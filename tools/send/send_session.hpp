// One run of `pullwire send`.
#pragma once

#include "send/recovered_files.hpp"
#include "send/transfer_results.hpp"

namespace pullwire::tool {

class SendSession {
 public:
  /// Called after a SIGHUP, with the values that came with it. It may change the settings.
  using ReloadFunction = std::function<void(Sender&, const std::vector<int>&)>;

  /// With --watch, `inputs` is empty.
  SendSession(const SendSettings& settings, const Output& output, std::deque<InputFile> inputs);

  /// Returns the exit status.
  int transfer_files(const ReloadFunction& reload_settings);

 private:
  void resume_files(RecoveredFiles recovered);
  /// Links the whole files in the outbox, by the tag of their last part, to this run's inputs, so
  /// that those are not sent twice.
  void adopt_inputs(const std::map<std::uint64_t, std::shared_ptr<Transfer>>& transfers);
  ReadOptions get_read_options() const;

  /// Returns whether more can be sent at once. It sends a bounded amount, so that outcomes and
  /// signals are handled in between.
  bool send_parts();
  bool send_next_part();
  void open_next_file();
  bool submit_part();
  void abandon_file(std::string_view reason);
  void close_file();

  void handle_results();
  void handle_reload_request(const ReloadFunction& reload_settings);
  /// A terminal that closes sends SIGHUP to the whole pipeline, and the producer may take any time
  /// to exit. Its end would then look like the end of the file.
  bool has_stream_input();
  void run_periodic_tasks();
  void wait_for_work();
  int close_session();

  const SendSettings& settings_;
  const Output& output_;
  /// Those of every part of a file, and what its headers add to it.
  SendOptions send_options_;
  std::uint64_t headers_size_;
  InputQueue inputs_;
  TransferResults results_;
  TransferLedger ledger_;
  ConnectOptions connect_options_;
  Sender sender_;
  std::optional<Connection> connection_;
  MetricsServer metrics_;

  /// The file whose parts are being submitted. It has no reader once it is abandoned.
  std::shared_ptr<Transfer> current_;
  std::optional<FileReader> reader_;
  /// Read, and not yet accepted.
  std::optional<OutgoingPart> part_;

  std::size_t recovered_message_count_ = 0;
  std::map<std::string, std::size_t> foreign_message_counts_;
  std::size_t input_count_ = 0;
  std::string stop_reason_;
  bool has_damaged_outbox_ = false;
  bool may_drain_ = true;
  Instant start_ = read_clock();
  Instant next_scan_;
  Instant next_progress_;
};

}  // namespace pullwire::tool
