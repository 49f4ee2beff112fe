#include "sender/session/sender_credit.hpp"

#include <gtest/gtest.h>

namespace pullwire {
namespace {

constexpr Instant kStart{1h};
/// Its standing credit is too large to be forfeited.
constexpr WindowFrame kOffer{.credit_limit = 20'000,
                             .standing_credit = 20'000,
                             .conditional_credit = 500'000,
                             .conditional_delay = 20ms};

TEST(SenderCreditTest, OnlyCreditAboveTheStandingCreditExpires) {
  SenderCredit credit(10'000);
  credit.apply_window({.credit_limit = 90'000, .standing_credit = 10'000}, kStart);
  EXPECT_FALSE(credit.forfeit_expired(kStart - 1ms));
  EXPECT_EQ(credit.get_available(), 90'000U);
  EXPECT_TRUE(credit.forfeit_expired(kStart));
  EXPECT_EQ(credit.get_available(), 10'000U);
  EXPECT_EQ(credit.get_forfeited(), 80'000U);
}

TEST(SenderCreditTest, SmallForfeitIsReportedOnlyAfterAReduction) {
  SenderCredit credit(10'000);
  credit.apply_window({.credit_limit = 10'300, .standing_credit = 10'000}, kStart);
  EXPECT_FALSE(credit.forfeit_expired(kStart));
  EXPECT_EQ(credit.get_forfeited(), 300U);
  credit.apply_window({.credit_limit = 10'300, .standing_credit = 9'000}, kStart);
  EXPECT_TRUE(credit.forfeit_expired(kStart));
}

TEST(SenderCreditTest, RemainderOfAGrantLastsWhileTheBacklogWaits) {
  SenderCredit credit(0);
  credit.apply_window({.credit_limit = 1000}, kStart);
  credit.set_backlog(kStart, 5000);
  EXPECT_FALSE(credit.forfeit_expired(kStart + 10s));
  EXPECT_EQ(credit.get_available(), 1000U);
  EXPECT_EQ(credit.get_deadline(5000), kNever);
}

TEST(SenderCreditTest, EachByteWaitsForConditionalCreditByItself) {
  SenderCredit credit(20'000);
  credit.apply_window(kOffer, kNever);
  credit.set_backlog(kStart, 50'000);
  credit.set_backlog(kStart + 19ms, 400'000);
  EXPECT_EQ(credit.get_available(), 20'000U);
  credit.set_backlog(kStart + 20ms, 400'000);
  EXPECT_EQ(credit.get_available(), 62'000U);
  credit.set_backlog(kStart + 39ms, 400'000);
  EXPECT_GE(credit.get_available(), 400'000U);
}

TEST(SenderCreditTest, EarlyRateIsSpentDuringTheWaitAndEndsWithTheOffer) {
  SenderCredit credit(20'000);
  WindowFrame offer = kOffer;
  offer.early_rate = 5'000'000;
  credit.apply_window(offer, kNever);
  for (Instant now = kStart; now < kStart + 20ms; now = credit.get_deadline(100'000)) {
    credit.set_backlog(now, 400'000 - credit.get_spent());
    credit.spend(credit.get_available());
    const auto allowed_bytes = 5'000 * ((now - kStart + kEarlyBucketTime) / 1ms);
    EXPECT_LE(credit.get_spent(), 20'000 + allowed_bytes);
  }
  EXPECT_GE(credit.get_spent(), 100'000U);
  credit.apply_window({.credit_limit = 20'000, .standing_credit = 20'000}, kNever);
  credit.set_backlog(kStart + 1s, 400'000);
  EXPECT_EQ(credit.get_available(), 0U);
  EXPECT_EQ(credit.get_deadline(400'000), kNever);
}

TEST(SenderCreditTest, DeadlineIsSetOnlyForAChangeThatSendsAPacket) {
  SenderCredit credit(20'000);
  credit.apply_window(kOffer, kNever);
  credit.set_backlog(kStart, 50'000);
  EXPECT_EQ(credit.get_deadline(50'000), kNever);
  credit.spend(20'000);
  EXPECT_EQ(credit.get_deadline(30'000), kStart + kOffer.conditional_delay);
  EXPECT_EQ(credit.get_deadline(0), kNever);
  credit.apply_window({.credit_limit = 40'300, .standing_credit = 20'000}, kStart + 1s);
  EXPECT_EQ(credit.get_deadline(0), kNever);
  credit.apply_window({.credit_limit = 90'000, .standing_credit = 20'000}, kStart + 2s);
  EXPECT_EQ(credit.get_deadline(0), kStart + 2s);
}

TEST(SenderCreditTest, SmallEarlyRateGivesNoCreditAtOnce) {
  SenderCredit credit(20'000);
  WindowFrame offer = kOffer;
  offer.early_rate = 100'000;
  credit.apply_window(offer, kNever);
  credit.set_backlog(kStart, 400'000);
  EXPECT_EQ(credit.get_available(), 20'000U);
}

TEST(SenderCreditTest, RenewedOfferDoesNotReleaseWhatWaitedThroughAWithdrawal) {
  SenderCredit credit(20'000);
  credit.apply_window(kOffer, kNever);
  credit.set_backlog(kStart, 50'000);
  credit.apply_window({.credit_limit = 20'000, .standing_credit = 20'000}, kNever);
  credit.apply_window(kOffer, kNever);
  credit.set_backlog(kStart + 1s, 50'000);
  credit.set_backlog(kStart + 2s, 50'000);
  EXPECT_EQ(credit.get_available(), 20'000U);
}

/// A backlog that exceeds the standing credit by 8,500 to 12,000 bytes may be sent at once.
constexpr WindowFrame kCompletionOffer{.credit_limit = 3000,
                                       .standing_credit = 3000,
                                       .conditional_delay = 20ms,
                                       .completion_classes = 1U << 4U};

TEST(SenderCreditTest, OnlyABacklogOfAnOfferedClassIsSentAtOnce) {
  for (const std::uint64_t backlog : {11'500, 11'501, 15'000, 15'001}) {
    SenderCredit credit(3000);
    credit.apply_window(kCompletionOffer, kStart);
    credit.set_backlog(kStart, backlog);
    const bool is_offered = backlog == 11'501 || backlog == 15'000;
    EXPECT_EQ(credit.get_available(), is_offered ? backlog + kCompletionAllowance : 0) << backlog;
    EXPECT_EQ(credit.get_forfeited(), is_offered ? 0U : 3000U) << backlog;
  }
}

TEST(SenderCreditTest, CompletionCreditExpiresWithoutAWindow) {
  SenderCredit credit(3000);
  credit.apply_window(kCompletionOffer, kStart);
  credit.set_backlog(kStart + 2s, 12'000);
  EXPECT_LE(credit.get_available(), 3000U);
}

TEST(SenderCreditTest, BurstOfSingleMessagesUsesCompletionCreditFourTimes) {
  SenderCredit credit(3000);
  WindowFrame offer = kCompletionOffer;
  offer.completion_classes = 0xffff;
  credit.apply_window(offer, kStart);
  for (int index = 0; index < 5; ++index) {
    credit.set_backlog(kStart, 10'000);
    EXPECT_EQ(credit.get_available() >= 10'000, index < 4) << index;
    credit.spend(std::min<std::uint64_t>(credit.get_available(), 10'000));
  }
}

TEST(SenderCreditTest, WithdrawalEndsCompletionCreditAndUnspentGrants) {
  SenderCredit credit(3000);
  credit.apply_window(kCompletionOffer, kStart);
  credit.set_backlog(kStart, 12'000);
  credit.apply_window({.credit_limit = 9000, .standing_credit = 3000}, kNever);
  credit.forfeit_expired(kStart);
  EXPECT_EQ(credit.get_available(), 3000U);
}

}  // namespace
}  // namespace pullwire
