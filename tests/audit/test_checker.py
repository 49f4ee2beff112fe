"""Shows that each rule of the checker can fail, by editing a journal that keeps every promise."""

import itertools
import re
import unittest
from pathlib import Path

from checker import check_journal
from disk_rules import UNLISTED_STREAM_ID
from journal import parse_record

# Each line is "PID KIND FIELDS"; its time is 10 times its index. "NOW" is just before that time.
JOURNAL = """\
0 settings postgres_transaction 3000 2000
1 started aggregator agg receipts
2 started gateway gw outbox
0 copied receipts receipts.snapshot
2 submit 1 1000 1
2 accepted 1 s:0 0
2 submit 2 1000 1
2 accepted 2 s:1 1
2 submit 3 1000 1
2 accepted 3 s:2 0
2 submit 4 1000 1
2 refused 4 would_block
2 stored agg s 0 3
1 handed 1 s:0 gw 0 1 NOW
1 release 1
1 handed 1 s:0 gw 1 1 NOW
1 handed 2 s:1 gw 0 1 NOW
1 settle 2 7
1 settle 1 0
1 handed 3 s:2 gw 0 1 NOW
1 ended
3 started aggregator agg receipts
3 handed 3 s:2 gw 1 1 NOW
3 settle 3 0
2 outcome 1 s:0 delivered 0
2 outcome 2 s:1 rejected 7 reason-7
2 outcome 3 s:2 delivered 0
2 acknowledge 1
2 acknowledge 2
2 acknowledge 3
0 episode_end
2 submit 5 10 1
2 accepted 5 s:3 0
2 closing
2 outcome 5 s:3 not_delivered 0
2 closed
2 ended
4 started gateway volatile memory
4 submit 6 10 1
4 accepted 6 t:0 0
3 handed 6 t:0 volatile 0 1 NOW
4 submit 8 10 1
4 accepted 8 t:1 0
4 ended
5 started gateway volatile memory
5 submit 7 10 1
5 accepted 7 u:0 0
3 handed 7 u:0 volatile 0 1 NOW
0 ledger 1 0
0 ledger 2 7
0 ledger 3 0
0 finished
"""

END = "0 episode_end"
FINISHED = "0 finished"
SETTLED_TAGS = """\
0 copied empty outbox
6 started gateway gw outbox
3 outbox_behind gw
6 outbox_behind agg
6 through_tag s 2
6 later_tag s 3
6 settled_stream s
6 settled_tags_end agg
"""
# A backup with pending messages is restored after an earlier release may have evicted its stream.
STARTS = "6 started gateway gw outbox\n" + "6 restarted\n" * 1023
EVICTION = f"""\
2 submit 9 10 1
2 accepted 9 s:9 1
0 copied outbox old.snapshot
2 ended
{STARTS}6 ended
0 upgraded
0 copied old.snapshot outbox
7 started gateway gw outbox
7 receipts_lost agg s 0 3
7 outcome 9 s:9 unknown 0
7 acknowledge 9
"""
# A backup has message 10 pending, and lacks message 11 of the same stream.
CONTINUED_STREAM = """\
8 started gateway other outbox1
8 submit 10 10 1
8 accepted 10 v:0 1
0 copied outbox1 other.snapshot
8 submit 11 10 1
8 accepted 11 v:1 1
8 ended
0 copied other.snapshot outbox1
9 started gateway other outbox1
9 outcome 10 v:0 unknown 0
9 acknowledge 10
"""
# The primary rejects a message after a standby has taken it over, and later gets it again.
TAKEOVER = """\
8 started gateway other outbox1
9 started aggregator standby receipts
8 submit 10 10 1
8 accepted 10 v:0 0
3 handed 10 v:0 other 0 1 NOW NOW 1
9 handed 10 v:0 other 1 1 NOW NOW 2
3 settle 10 7
3 handed 10 v:0 other 1 1 NOW NOW 3
3 settle 10 0
8 outcome 10 v:0 delivered 0
0 ledger 10 0
"""
# A restart of the database fences a verdict.
DATABASE_CRASH = """\
8 started gateway other outbox1
8 submit 10 10 1
3 handed 10 v:0 other 0 1 NOW NOW 1
3 settle 10 0
0 database_crash
3 handed 10 v:0 other 1 1 NOW NOW 2
"""
PLANNED_RESTART = """\
8 started gateway other outbox1
8 submit 10 10 1
0 expect_no_flags 1
8 submit 11 10 1
3 handed 10 v:0 other 1 1 NOW
3 handed 11 v:1 other 0 1 NOW
"""
# A durable outbox has a message pending when it attaches after a planned restart.
PENDING_AT_RESTART = """\
8 started gateway other outbox1
0 expect_no_flags 1
8 submit 10 10 1
3 connected other
8 connected agg
8 submit 11 10 1
3 handed 10 v:0 other 1 1 NOW
3 handed 11 v:1 other 0 1 NOW
"""
# One connection of a group is drained, and attaches where another already is.
DRAINED_GROUP = """\
8 started gateway other outbox1
8 flag group 1
3 connected other
8 connected agg
0 expect_no_flags 1
8 submit 10 10 1
8 disconnected agg the connection is drained
8 connected agg
3 handed 10 v:0 other 1 1 NOW
"""
# An unnamed outbox is wiped, and the new one gets no tags at its second start.
OTHER_OUTBOX = """\
0 copied empty outbox
6 started gateway gw outbox
6 ended
7 started gateway gw outbox
3 outbox_behind gw
7 outbox_behind agg
7 settled_tags_end agg
"""
# Key 2 overtakes key 1, in an outbox that holds more than a send buffer.
GROUP = """\
8 started gateway other outbox1
8 flag outbox_size 3600
8 submit 10 1800 1 1
8 accepted 10 v:0 0
8 submit 11 1800 1 2
8 accepted 11 w:0 0
3 handed 11 w:0 other 0 1 NOW
3 release 11
3 handed 10 v:0 other 0 1 NOW
"""
# Both ends end without acknowledging the reports, and their successors get them again.
IGNORED_REPORTS = """\
6 started gateway gw outbox
0 copied empty receipts
8 started aggregator agg receipts
8 flag ignores_reports 1
8 receipts_lost gw s 0 3
6 flag ignores_reports 1
6 receipts_lost agg s 0 3
6 ended
7 started gateway gw outbox
7 receipts_lost agg s 0 3
3 receipts_lost gw s 0 3
0 episode_end
"""
IGNORED_OUTBOX_BEHIND = """\
0 copied empty outbox
6 started gateway gw outbox
6 flag ignores_reports 1
6 outbox_behind agg
3 outbox_behind gw
6 ended
7 started gateway gw outbox
7 outbox_behind agg
0 episode_end
"""
# A copy of the outbox delivers a message between a drain and the store's restore.
RESTORED_DRAIN = """\
0 settings sqlite 3000 2000
8 started gateway other outbox1
3 drained
0 copied receipts new.snapshot
8 submit 10 10 1
8 accepted 10 v:0 0
9 started gateway other clone
9 recovered 10
10 started aggregator agg receipts
10 handed 10 v:0 other 1 1 NOW
10 settle 10 0
0 copied new.snapshot receipts
11 started aggregator agg receipts
11 handed 10 v:0 other 1 1 NOW
11 settle 10 0
9 outcome 10 v:0 delivered 0
9 acknowledge 10
"""
# The store loses receipts of a stream that the outbox no longer lists.
OLD_LOSS = f"""\
6 started gateway gw outbox
0 copied empty receipts
3 receipts_lost gw {UNLISTED_STREAM_ID} 0 3
6 receipts_lost agg {UNLISTED_STREAM_ID} 0 3
0 episode_end
"""
# Unordered message 11 overtakes ordered 10, and ordered 13 overtakes unordered 12.
OVERTAKES = """\
0 expect_overtakes
8 started gateway other outbox1
8 submit 10 10 1
8 submit 11 10 0
8 submit 12 10 0
8 submit 13 10 1
3 handed 11 v:1 other 0 1 NOW
3 handed 10 v:0 other 0 1 NOW
3 handed 13 v:3 other 0 1 NOW
3 handed 12 v:2 other 0 1 NOW
0 episode_end
"""
# A standby repeats a message that the drained primary had settled, after an earlier failover.
DRAIN = """\
8 started gateway other outbox1
9 started aggregator standby receipts
8 submit 10 10 1
8 accepted 10 v:0 0
3 handed 10 v:0 other 0 1 NOW
3 settle 10 0
3 drained
9 handed 10 v:0 other 1 1 NOW
8 disconnected agg no path answered
"""
# An unordered message overtakes a released one.
UNORDERED_RELEASE = """\
8 started gateway other outbox1
8 submit 10 10 1
8 submit 11 10 0
3 handed 10 v:0 other 0 1 NOW
3 release 10
3 handed 11 v:1 other 0 1 NOW
"""
# Each keeps every promise when it is inserted before the ledger rows. Its edits have the form of
# `EDITS`.
EDITS_BY_EXTENSION = {
    SETTLED_TAGS: (
        ("P5 false_settled_tag", "later_tag s 3", "later_tag s 5"),
        ("P5 false_settled_tag", "later_tag s 3", "later_tag s 6"),
        ("P5 false_settled_tag", "through_tag s 2\n6 later_tag s 3", "through_tag s 5"),
        ("P5 missing_settled_tag", "6 later_tag s 3\n", ""),
        ("P5 missing_settled_tag", "6 through_tag s 2\n", ""),
        ("P5 missing_settled_tag", "6 through_tag s 2\n6 later_tag s 3\n6 settled_stream s\n", ""),
    ),
    CONTINUED_STREAM: (
        ("P2 early_outcome", "11 v:1", "11 w:1"),
        ("P2 early_outcome", "9 outcome", "9 recovered 11 v:1\n9 outcome"),
    ),
    EVICTION: (
        ("P2 early_outcome", "6 restarted\n" * 2, ""),
        ("P2 early_outcome", "0 upgraded\n", ""),
        ("P5 false_receipts_lost", "0 upgraded\n", ""),
        ("P5 false_receipts_lost", "6 restarted\n" * 2, ""),
        ("P5 false_receipts_lost", "0 copied old.snapshot outbox\n", ""),
        ("P5 false_receipts_lost", "agg s 0 3", "agg s 0 4"),
        ("P3 repeat_after_outcome", "7 acknowledge 9", "3 handed 1 s:0 gw 1 1 NOW"),
    ),
    TAKEOVER: (
        ("P1 fenced_verdict", "delivered 0", "rejected 7 reason-7"),
        ("P3 duplicate", "NOW NOW 3", "NOW NOW 2"),
        ("P3 repeat_after_outcome", "0 ledger", "9 handed 10 v:0 other 1 1 NOW NOW 4\n0 ledger"),
    ),
    DATABASE_CRASH: (("P3 duplicate", "0 database_crash\n", ""),),
    PLANNED_RESTART: (("P3 false_flag", "v:1 other 0", "v:1 other 1"),),
    PENDING_AT_RESTART: (
        ("P3 false_flag", "v:1 other 0", "v:1 other 1"),
        ("P3 false_flag", "8 connected agg\n", ""),
        ("P3 false_flag", "outbox1", "memory"),
        ("P3 false_flag", "0 expect", "3 connected other\n8 connected agg\n0 expect"),
    ),
    DRAINED_GROUP: (
        ("P3 false_flag", "8 flag group 1\n", ""),
        ("P3 false_flag", "8 disconnected agg the connection is drained\n", ""),
        ("P3 false_flag", "drained\n8 connected agg\n", "drained\n"),
        ("P3 false_flag", "outbox1", "memory"),
    ),
    DRAINED_GROUP.replace("drained\n8 connected", "drained\n8 failed_over"): (
        ("P3 false_flag", "8 failed_over agg\n", ""),
        ("P3 false_flag", "outbox1", "memory"),
    ),
    OTHER_OUTBOX: (
        ("P5 missing_settled_tag", "6 ended", "6 stayed_offline"),
        ("P5 missing_settled_tag", "6 ended", "6 flag ignores_reports 1\n6 outbox_behind agg"),
        ("P5 missing_settled_tag", "6 started gateway gw outbox\n6 ended\n", ""),
        ("P5 missing_settled_tag", "3 outbox_behind", "7 flag outbox_name main\n3 outbox_behind"),
        ("P5 missing_settled_tag", "0 copied empty outbox\n", ""),
    ),
    GROUP: (
        ("P5 unflagged_tag", "8 submit 10", "8 flag resubmits 1\n8 submit 10"),
        ("P4 send_order", "1800 1 2", "1800 1 1"),
        ("P7 send_buffer", "3600", "3599"),
    ),
    IGNORED_REPORTS: (
        ("P5 unreported_receipt_loss", "7 receipts_lost agg s 0 3\n", ""),
        ("P5 unreported_receipt_loss", "3 receipts_lost gw s 0 3\n", ""),
        ("P5 unacknowledged_loss", "6 flag", "8 handed 1 s:0 gw 1 1 NOW\n6 flag"),
    ),
    IGNORED_OUTBOX_BEHIND: (("P5 unreported_outbox", "7 outbox_behind agg\n", ""),),
    RESTORED_DRAIN: (
        ("P3 unflagged_repeat", "11 handed 10 v:0 other 1", "11 handed 10 v:0 other 0"),
    ),
    OLD_LOSS: (
        ("P5 unreported_receipt_loss", " 0 3\n6", " 1 3\n6"),
        ("P5 unreported_receipt_loss", " 0 3\n0", " 0 2\n0"),
        ("P5 false_receipts_lost", "0 copied empty receipts\n", ""),
    ),
    OVERTAKES: (
        ("P4 unordered_delay", "submit 11 10 0", "submit 11 10 1"),
        ("P4 unordered_delay", "submit 12 10 0", "submit 12 10 1"),
    ),
    DRAIN: (
        ("P3 repeat_after_drain", "no path answered", "the receiver closed"),
        ("P3 repeat_after_drain", "3 drained", "3 drained\n9 started aggregator agg receipts"),
    ),
    UNORDERED_RELEASE: (("P4 release_order", "submit 11 10 0", "submit 11 10 1"),),
}
# The expected rule, the text to replace, and its replacement.
EDITS = (
    ("unfinished", FINISHED, "0 fault"),
    ("crash", END, "Segmentation fault"),
    ("P1 false_outcome", "1 settle 1 0", "1 release 1"),
    ("P1 false_outcome", "rejected 7 reason-7", "delivered 0"),
    ("P1 false_outcome", "reason-7", "reason-8"),
    ("P1 wrong_payload", "s:1 gw 0 1", "s:1 gw 0 0"),
    ("P1 uncommitted_outcome", "0 ledger 3 0\n", ""),
    ("P2 second_outcome", END, "2 outcome 1 s:0 delivered 0"),
    (
        "P2 changed_outcome",
        END,
        "3 settle 2 0\n6 started gateway gw outbox\n6 outcome 2 s:1 delivered 0",
    ),
    ("P2 early_outcome", "2 closing\n", ""),
    ("P2 early_outcome", "3 s:2 delivered", "3 s:2 unknown"),
    ("P2 early_outcome", "5 s:3 0", "5 s:3 1"),
    (
        "P2 early_outcome",
        END,
        "0 copied empty outbox\n6 started gateway gw outbox\n6 outcome 1 s:0 unknown 0",
    ),
    ("P2 no_outcome", "2 outcome 5 s:3 not_delivered 0\n", ""),
    ("P2 false_not_delivered", "2 closed", "3 handed 5 s:3 gw 0 1 NOW"),
    ("P3 wrong_identity", "s:2 gw 1", "s:9 gw 1"),
    ("P3 wrong_identity", "t:0", "s:0"),
    ("P3 unflagged_repeat", "s:2 gw 1", "s:2 gw 0"),
    ("P3 unflagged_repeat", "s:0 gw 1", "s:0 gw 0"),
    ("P3 duplicate", "1 release 1\n", ""),
    ("P3 repeat_after_outcome", END, "3 handed 1 s:0 gw 1 1 NOW"),
    ("P3 second_effect", "0 ledger 3 0", "0 ledger 3 0\n0 ledger 3 0"),
    ("P4 send_order", "1 handed 2", "1 handed 3 s:2 gw 0 1 NOW\n1 handed 2"),
    ("P4 release_order", "1 handed 1 s:0 gw 1 1 NOW\n", ""),
    ("P4 restart_order", "0 ledger 1", "3 handed 8 t:1 volatile 0 1 NOW\n0 ledger 1"),
    ("P5 lost_message", "2 acknowledge 2\n", ""),
    ("P5 false_receipts_lost", END, "3 receipts_lost gw s 0 1"),
    (
        "P5 false_receipts_lost",
        END,
        "0 copied receipts new.snapshot\n0 copied new.snapshot receipts\n3 receipts_lost gw s 0 1",
    ),
    ("P5 false_outbox_behind", END, "2 outbox_behind agg"),
    ("P5 unreported_receipt_loss", END, f"0 copied receipts.snapshot receipts\n{END}"),
    (
        "P5 unreported_receipt_loss",
        END,
        f"0 copied empty receipts\n3 receipts_lost gw s 0 3\n{END}",
    ),
    ("P5 unreported_outbox", END, f"0 copied empty outbox\n2 outbox_behind agg\n{END}"),
    ("P7 send_buffer", "refused 4 would_block", "accepted 4 s:8 0"),
    ("P7 memory_budget", "3000 2000", "3000 1999"),
    ("P7 wrong_refusal", "would_block", "closed"),
    ("P8 no_progress", END, "0 stalled"),
    ("P8 false_disconnect", END, "0 expect_connection 1\n2 disconnected agg"),
    ("P9 plaintext", END, "9 plaintext"),
    ("P9 wrong_sender", "u:0 volatile", "u:0 gw"),
    ("P9 wrong_sender", "4 started gateway", "4 started impostor"),
)


def list_broken_rules(journal: str) -> set[str]:
    lines = (
        f"{10 * index} {line}".replace("NOW", str(10 * index - 1))
        for index, line in enumerate(journal.splitlines())
    )
    return {rule for rule, _ in check_journal(map(parse_record, lines))}


def extend_journal(extension: str) -> str:
    return JOURNAL.replace("0 ledger 1", f"{extension}0 ledger 1")


class CheckerTest(unittest.TestCase):
    def test_accepts_the_unedited_journal(self) -> None:
        self.assertEqual(list_broken_rules(JOURNAL), set())

    def test_reports_each_edit(self) -> None:
        for rule, old_text, new_text in EDITS:
            with self.subTest(rule=rule, new_text=new_text):
                self.assertIn(rule, list_broken_rules(JOURNAL.replace(old_text, new_text)))

    def test_accepts_each_extension_and_reports_its_edits(self) -> None:
        for extension, edits in EDITS_BY_EXTENSION.items():
            with self.subTest(extension=extension[:80]):
                self.assertEqual(list_broken_rules(extend_journal(extension)), set())
            for rule, old_text, new_text in edits:
                with self.subTest(rule=rule, old_text=old_text, new_text=new_text):
                    edited = extension.replace(old_text, new_text, 1)
                    self.assertIn(rule, list_broken_rules(extend_journal(edited)))

    def test_directory_flags_only_what_was_submitted_before_it_was_opened(self) -> None:
        for submit_time, expected_rules in ((10**8, set()), (3 * 10**9, {"P3 false_flag"})):
            journal = f"""\
                1 0 settings directory 3000 2000
                2 2 started gateway gw outbox
                3 0 expect_no_flags 1
                4 1 started aggregator agg receipts
                {10**8} 1 opened address
                {submit_time} 2 submit 1 10 1
                {4 * 10**9} 1 connected gw
                {4 * 10**9} 2 connected agg
                {5 * 10**9} 1 handed 1 s:0 gw 1 1 {5 * 10**9}
                {6 * 10**9} 0 finished"""
            violations = check_journal(map(parse_record, journal.splitlines()))
            self.assertEqual({rule for rule, _ in violations}, expected_rules)

    def test_every_rule_has_an_edit(self) -> None:
        modules = ("checker.py", "disk_rules.py", "order_rules.py", "repeat_rules.py")
        source = "".join(Path(__file__).with_name(name).read_text() for name in modules)
        edits = itertools.chain(EDITS, *EDITS_BY_EXTENSION.values())
        rules = set(re.findall(r'"(P\d \w+)"', source))
        self.assertEqual(rules | {"unfinished", "crash"}, {edit[0] for edit in edits})
