"""A connected sender and receiver for an application's tests. See pullwire/testing.hpp."""

from collections.abc import Mapping
from typing import Any, Self

from . import _native
from ._endpoints import Receiver, Sender, close_on_exit
from .types import IN_MEMORY, Timeout


class TestPair:
    """The options are keyword arguments of Sender and Receiver. Both stores default to memory."""

    # Keeps pytest from collecting the class.
    __test__ = False

    def __init__(
        self, sender_options: Mapping[str, Any] = {}, receiver_options: Mapping[str, Any] = {}
    ) -> None:
        self._network = _native.TestNetwork()
        credentials = self._network.receiver_credentials
        options: dict[str, Any] = {"receipts": IN_MEMORY, **receiver_options, "udp_only": True}
        self.receiver = Receiver(credentials, listen=["127.0.0.1:0"], **options)
        address = self._network.start_relay(self.receiver.get_addresses()[0])
        options = {"outbox": IN_MEMORY, **sender_options, "udp_only": True}
        self.sender = Sender(self._network.sender_credentials, **options)
        self.connection = self.sender.connect(credentials.name, [address])

    def _receive_message(self, timeout: float | None) -> _native.Message:
        if (message := self.receiver.receive(timeout)) is None:
            raise Timeout("timeout", f"no message arrived within {timeout} s")
        return message

    def force_redelivery(self, timeout: float | None) -> None:
        """Takes the next message and releases it, so that the application gets it flagged."""
        self._receive_message(timeout).release(0)

    def force_rejection(self, code: int, reason: str, timeout: float | None) -> None:
        """Rejects the next message before the application gets it."""
        self._receive_message(timeout).reject(code, reason)

    def set_outage(self, is_active: bool) -> None:
        """While true, every packet is dropped."""
        self._network.set_outage(is_active)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        close_on_exit(self.sender, is_failing=True)
        close_on_exit(self.receiver, is_failing=True)
