"""Known issues of the library, on loopback."""

import contextlib

from command_case import wait_until
from endpoint_case import EndpointCase
from expected_failure import check_known_issue


class EndpointTest(EndpointCase):
    def test_python_loop_reorders_after_exception(self) -> None:
        receiver = self.open_receiver()
        connection = self.open_sender().connect("agg", [self.address])
        for tag in (1, 2, 3):
            connection.send(b"x", tag=tag)
        attempts = []
        while len(attempts) < 4:
            with contextlib.suppress(OSError):
                for message in wait_until(lambda: receiver.receive_batch(0.05)):
                    attempts.append(message.tag)
                    if len(attempts) == 1:
                        raise OSError("injected")
                    message.consume()
        check_known_issue(attempts[1:] == [1, 2, 3], f"the commits are {attempts[1:]}")
