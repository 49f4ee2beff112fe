#include "lab/load/payment_text.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <utility>

#include "lab/scenario/seeded_random.hpp"

namespace pullwire::lab {
namespace {

constexpr std::uint64_t kPaymentKey = 0x70616373;
/// More than the longest transaction with one line of remittance text.
constexpr std::size_t kMinTransactionSize = 760;
/// Of the header and the footer together.
constexpr std::size_t kMaxEnvelopeSize = 340;
/// Together they exceed a block of the codecs, so that no transaction repeats within one.
constexpr std::size_t kPooledTransactionCount = 521;
constexpr std::size_t kMaxRemittanceLineLength = 140;
constexpr std::string_view kLineStart = "<Ustrd>";
constexpr std::string_view kLineEnd = "</Ustrd>";
constexpr std::string_view kTransactionEnd = "</RmtInf></CdtTrfTxInf>";
constexpr std::string_view kFooter = "</FIToFICstmrCdtTrf></Document>";

constexpr std::array<std::string_view, 8> kCountries = {"AT", "BE", "DE", "ES",
                                                        "FR", "IE", "IT", "NL"};
constexpr std::array<std::string_view, 8> kRemittanceWords = {
    "Invoice ", "Order ", "Contract ", "Customer ", "Rent ", "Salary ", "Policy ", "Refund "};
constexpr std::string_view kDigits = "0123456789";
constexpr std::string_view kUpperCaseLetters = "ABCDEFGHIJKLMNOPQRSTUVWXYZ";

class PaymentWriter {
 public:
  PaymentWriter(std::uint64_t seed, MessageKey key, std::size_t size)
      : random_(seed, {kPaymentKey, key.gateway, key.aggregator, key.index, size}) {
    text_.reserve(size + kMinTransactionSize + kMaxEnvelopeSize);
  }

  /// Returns `count` transactions of kMinTransactionSize bytes each.
  std::string write_transactions(std::size_t count) && {
    for (; count > 0; --count) {
      append_transaction(text_.size() + kMinTransactionSize);
    }
    return std::move(text_);
  }

  /// All transactions but the last are consecutive ones of `pool`, from `write_transactions`.
  std::string write_document(MessageKey key, std::size_t size, std::string_view pool) && {
    const std::size_t count = std::max<std::size_t>(
        1, (std::max(size, kMaxEnvelopeSize) - kMaxEnvelopeSize) / kMinTransactionSize);
    text_ += fmt::format(
        "<Document xmlns=\"urn:iso:std:iso:20022:tech:xsd:pacs.008.001.08\"><FIToFICstmrCdtTrf>"
        "<GrpHdr><MsgId>{}-{}-{}</MsgId><CreDtTm>2026-03-02T{:02}:{:02}:{:02}Z</CreDtTm>"
        "<NbOfTxs>{}</NbOfTxs><SttlmInf><SttlmMtd>CLRG</SttlmMtd></SttlmInf></GrpHdr>",
        key.gateway, key.aggregator, key.index, key.index / 3600 % 24, key.index / 60 % 60,
        key.index % 60, count);
    const std::size_t end_offset = text_.size() + (count - 1) * kMinTransactionSize;
    std::size_t pool_offset =
        random_.draw_below(pool.size() / kMinTransactionSize) * kMinTransactionSize;
    while (text_.size() < end_offset) {
      text_ += pool.substr(std::exchange(pool_offset, 0), end_offset - text_.size());
    }
    append_transaction(text_.size() + count_free_bytes(size, kFooter));
    text_ += kFooter;
    text_.resize(size);
    return std::move(text_);
  }

 private:
  /// Returns how many bytes fit before `suffix`, if that is to end at `end_offset`.
  std::size_t count_free_bytes(std::size_t end_offset, std::string_view suffix) const {
    return end_offset - std::min(end_offset, text_.size() + suffix.size());
  }

  /// Remittance text fills the transaction up to `end_offset`.
  void append_transaction(std::size_t end_offset) {
    text_ += "<CdtTrfTxInf><PmtId><EndToEndId>E2E";
    append_characters(kDigits, 16);
    text_ += "</EndToEndId><TxId>";
    append_characters(kUpperCaseLetters, 4);
    append_characters(kDigits, 12);
    text_ += "</TxId></PmtId><IntrBkSttlmAmt Ccy=\"EUR\">";
    append_characters(kDigits.substr(1), 1);
    append_characters(kDigits, random_.draw_below(6));
    text_ += '.';
    append_characters(kDigits, 2);
    text_ += "</IntrBkSttlmAmt><ChrgBr>SLEV</ChrgBr><Dbtr><Nm>";
    append_name();
    text_ += "</Nm></Dbtr><DbtrAcct><Id><IBAN>";
    append_account();
    text_ += "</IBAN></Id></DbtrAcct><DbtrAgt><FinInstnId><BICFI>";
    append_bank_code();
    text_ += "</BICFI></FinInstnId></DbtrAgt><CdtrAgt><FinInstnId><BICFI>";
    append_bank_code();
    text_ += "</BICFI></FinInstnId></CdtrAgt><Cdtr><Nm>";
    append_name();
    text_ += "</Nm></Cdtr><CdtrAcct><Id><IBAN>";
    append_account();
    text_ += "</IBAN></Id></CdtrAcct><RmtInf>";
    append_remittance_lines(count_free_bytes(end_offset, kTransactionEnd));
    text_ += kTransactionEnd;
  }

  /// Appends lines of about equal length that have `size` bytes together, their tags included.
  void append_remittance_lines(std::size_t size) {
    constexpr std::size_t kTagSize = kLineStart.size() + kLineEnd.size();
    constexpr std::size_t kMaxLineSize = kMaxRemittanceLineLength + kTagSize;
    for (std::size_t count = (size + kMaxLineSize - 1) / kMaxLineSize; count > 0; --count) {
      const std::size_t line_size = size / count;
      size -= line_size;
      text_ += kLineStart;
      const std::size_t end_offset = text_.size() + std::max(line_size, kTagSize) - kTagSize;
      while (text_.size() < end_offset) {
        text_ += kRemittanceWords[random_.draw_below(kRemittanceWords.size())];
        append_characters(kDigits, 4 + random_.draw_below(6));
        text_ += ' ';
      }
      text_.resize(end_offset);
      text_ += kLineEnd;
    }
  }

  void append_name() {
    for (const std::string_view separator : {"", " "}) {
      text_ += separator;
      append_characters("BCDFGHJKLMNPRSTW", 1);
      for (std::uint64_t count = 2 + random_.draw_below(3); count > 0; --count) {
        append_characters("aeiou", 1);
        append_characters("dklmnrst", 1);
      }
    }
  }

  /// The check digits are random too.
  void append_account() {
    text_ += kCountries[random_.draw_below(kCountries.size())];
    append_characters(kDigits, 20);
  }

  void append_bank_code() {
    append_characters(kUpperCaseLetters, 4);
    text_ += kCountries[random_.draw_below(kCountries.size())];
    append_characters(kUpperCaseLetters, 2);
  }

  void append_characters(std::string_view alphabet, std::size_t count) {
    for (; count > 0; --count) {
      text_ += alphabet[(random_.draw_bits() >> 32U) * alphabet.size() >> 32U];
    }
  }

  SeededRandom random_;
  std::string text_;
};

}  // namespace

std::string generate_payment_text(std::uint64_t seed, MessageKey key, std::size_t size) {
  // Drawing every character takes longer than the codecs, and would be measured with them.
  static const std::string pool =
      PaymentWriter(0, {}, 0).write_transactions(kPooledTransactionCount);
  return PaymentWriter(seed, key, size).write_document(key, size, pool);
}

}  // namespace pullwire::lab
