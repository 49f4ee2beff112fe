// The aggregator application with its ledger in SQLite or PostgreSQL.
#include <fmt/core.h>
#include <libpq-fe.h>
#include <sqlite3.h>

#include <thread>

#include "lab/load/identities.hpp"
#include "lab/load/pullwire_transport.hpp"
#include "pullwire/postgres.hpp"
#include "pullwire/sqlite.hpp"
#include "store/crc32c.hpp"

namespace pullwire::lab {
namespace {

// The table has no key, so that it shows a message that was applied twice.
constexpr const char* kCreateLedger =
    "CREATE TABLE IF NOT EXISTS ledger (gateway BIGINT, aggregator BIGINT, message_index BIGINT, "
    "size BIGINT, digest BIGINT)";
constexpr const char* kInsertRow = "INSERT INTO ledger VALUES ($1, $2, $3, $4, $5)";
constexpr const char* kCountRows =
    "SELECT gateway, aggregator, message_index, COUNT(*) FROM ledger GROUP BY 1, 2, 3";
constexpr Duration kMaxWait = 100ms;

using RowCallback = std::function<void(const std::array<std::uint32_t, 4>&)>;

Status count_postgres_rows(const std::string& connection_string, const RowCallback& callback) {
  const std::shared_ptr<PGconn> connection(PQconnectdb(connection_string.c_str()), PQfinish);
  const std::shared_ptr<PGresult> rows(PQexec(connection.get(), kCountRows), PQclear);
  if (PQresultStatus(rows.get()) != PGRES_TUPLES_OK) {
    return Error{ErrorCode::storage, PQerrorMessage(connection.get())};
  }
  for (int row = 0; row < PQntuples(rows.get()); ++row) {
    const auto get_value = [&](int column) {
      return static_cast<std::uint32_t>(std::stoul(PQgetvalue(rows.get(), row, column)));
    };
    callback({get_value(0), get_value(1), get_value(2), get_value(3)});
  }
  return {};
}

Status count_sqlite_rows(const std::string& path, const RowCallback& callback) {
  sqlite3* handle = nullptr;
  sqlite3_open_v2(path.c_str(), &handle, SQLITE_OPEN_READWRITE, nullptr);
  const std::shared_ptr<sqlite3> database(handle, sqlite3_close);
  sqlite3_busy_timeout(handle, 10'000);
  sqlite3_stmt* rows = nullptr;
  sqlite3_prepare_v2(handle, kCountRows, -1, &rows, nullptr);
  while (sqlite3_step(rows) == SQLITE_ROW) {
    const auto get_value = [&](int column) {
      return static_cast<std::uint32_t>(sqlite3_column_int64(rows, column));
    };
    callback({get_value(0), get_value(1), get_value(2), get_value(3)});
  }
  if (rows == nullptr || sqlite3_finalize(rows) != SQLITE_OK) {
    return Error{ErrorCode::storage, fmt::format("{}: {}", path, sqlite3_errmsg(handle))};
  }
  return {};
}

class SqlAggregator final : public AggregatorTransport {
 public:
  /// `database` is a connection string or a path.
  SqlAggregator(AggregatorApplication& application, bool is_postgres, std::string database)
      : application_(application), is_postgres_(is_postgres), database_(std::move(database)) {}
  ~SqlAggregator() override { is_stopping_ = true; }

  Status open_consumer(ReceiverOptions receiver_options) {
    ConsumerOptions options{.receiver = std::move(receiver_options),
                            .schema = {kCreateLedger},
                            .apply = std::bind_front(&SqlAggregator::apply_messages, this)};
    auto consumer = is_postgres_ ? postgres::open_consumer({database_}, std::move(options))
                                 : sqlite::open_consumer(database_, std::move(options));
    if (!consumer) {
      return consumer.error();
    }
    consumer_ = *std::move(consumer);
    return {};
  }

  AggregatorSample take_sample() override {
    const ReceiverStatistics statistics = consumer_.value().get_receiver().get_statistics();
    return {statistics.peak_unconsumed_bytes, statistics.socket_drops};
  }

  Status finish_records() override {
    is_stopping_ = true;
    consumer_.reset();
    const RowCallback record_row = [this](const std::array<std::uint32_t, 4>& row) {
      application_.record_row_count({row[0], row[1], row[2]}, static_cast<std::uint16_t>(row[3]));
    };
    return (is_postgres_ ? count_postgres_rows : count_sqlite_rows)(database_, record_row);
  }

 private:
  struct SeenMessage {
    std::uint64_t epoch = 0;
    std::uint32_t delivery_count = 0;
    HandOver hand_over;
    Duration ready_time{};
    bool is_taken = false;
  };

  /// A batch is applied again after a rollback, which is no new hand-over. Returns null if the run
  /// has no such message.
  SeenMessage* record_hand_over(const Message& message, Duration now) {
    // One worker applies all messages of a connection.
    thread_local std::map<std::pair<std::string, MessageId>, SeenMessage> seen_messages;
    const MessageId first_id{message.id().stream_id, 0};
    const MessageId unsettled_id{first_id.stream_id, message.make_receipt().min_watermark};
    seen_messages.erase(seen_messages.lower_bound({message.sender_name(), first_id}),
                        seen_messages.lower_bound({message.sender_name(), unsettled_id}));
    SeenMessage& seen = seen_messages[{message.sender_name(), message.id()}];
    if (seen.epoch != message.epoch() || seen.delivery_count != message.delivery_count()) {
      const auto hand_over = application_.record_hand_over(
          now, parse_gateway_name(message.sender_name()), message.tag(), message.payload(),
          message.redelivered(), parse_aggregator_name(message.connection_name()));
      if (!hand_over) {
        return nullptr;
      }
      seen = {message.epoch(), message.delivery_count(), *hand_over,
              application_.get_model().get_ready_time(hand_over->key, now)};
    }
    return &seen;
  }

  /// The application's delay, rate and stalls pass inside the transaction.
  Status wait_until_taken(SeenMessage& seen) {
    ConsumerModel& model = application_.get_model();
    while (!seen.is_taken) {
      const Duration now = application_.get_context().get_time();
      seen.is_taken = model.try_take(seen.ready_time, now);
      if (is_stopping_) {
        return Error{ErrorCode::storage, "the run has ended"};
      }
      if (!seen.is_taken) {
        std::this_thread::sleep_for(
            std::min(model.get_take_time(seen.ready_time, now), now + kMaxWait) - now);
      }
    }
    return {};
  }

  Status apply_messages(sql::Transaction& transaction, std::span<const Message* const> messages) {
    const Duration now = application_.get_context().get_time();
    std::vector<SeenMessage*> batch;
    for (const Message* message : messages) {
      batch.push_back(record_hand_over(*message, now));
      if (const std::vector<Header> headers = message->headers(); !headers.empty()) {
        transaction.set_reply(*message, headers.back().value);
      }
    }
    for (std::size_t index = 0; index < batch.size(); ++index) {
      if (batch[index] == nullptr) {
        continue;
      }
      if (Status status = wait_until_taken(*batch[index]); !status) {
        return status;
      }
      const Message& message = *messages[index];
      const HandOver& hand_over = batch[index]->hand_over;
      if (hand_over.decision == Decision::release) {
        return Error{ErrorCode::invalid_argument, "selected by release_fraction"};
      }
      application_.record_decision(hand_over);
      if (hand_over.decision == Decision::reject) {
        transaction.reject(message, kRejectionCode, kRejectionReason);
      } else {
        transaction.execute(kInsertRow, hand_over.key.gateway, hand_over.key.aggregator,
                            hand_over.key.index, message.payload().size(),
                            extend_crc32c(0, message.payload()));
      }
    }
    return {};
  }

  AggregatorApplication& application_;
  const bool is_postgres_;
  const std::string database_;
  std::atomic<bool> is_stopping_ = false;
  std::optional<Consumer> consumer_;
};

}  // namespace

Result<std::unique_ptr<AggregatorTransport>> open_sql_aggregator(AggregatorApplication& application,
                                                                 const AggregatorLaunch& launch,
                                                                 ReceiverOptions options) {
  const AggregatorSpec& spec = application.get_context().get_scenario().aggregators;
  const bool is_postgres = spec.store == StoreKind::postgres;
  const auto directory = get_aggregator_state_directory(launch.common.state_directory,
                                                        spec.group ? 0 : launch.aggregator);
  auto aggregator = std::make_unique<SqlAggregator>(
      application, is_postgres,
      is_postgres ? launch.common.database : (directory / "ledger.sqlite").string());
  Status status = is_postgres ? Status() : create_directory_tree(directory);
  status = status ? aggregator->open_consumer(std::move(options)) : status;
  if (!status) {
    return status.error();
  }
  return {std::move(aggregator)};
}

}  // namespace pullwire::lab
