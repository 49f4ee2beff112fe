"""A base class for tests of the Python package."""

from typing import Any

import pullwire
from command_case import TIMEOUT, CommandCase, wait_until


class EndpointCase(CommandCase):
    def load_credentials(self, name: str) -> pullwire.Credentials:
        certificate, private_key, authority = self.list_pem_files(name)
        return pullwire.Credentials.load_files(certificate, private_key, authority)

    def close_endpoint(self, endpoint: pullwire.Sender | pullwire.Receiver) -> None:
        try:
            endpoint.close(0)
        except pullwire.Timeout:
            pass

    def open_receiver(self, **options: Any) -> pullwire.Receiver:
        options.setdefault("receipts", pullwire.IN_MEMORY)
        listen = [self.address]
        receiver = pullwire.Receiver(self.load_credentials("agg"), listen=listen, **options)
        self.addCleanup(self.close_endpoint, receiver)
        return receiver

    def open_sender(self, name: str = "gw1", **options: Any) -> pullwire.Sender:
        options.setdefault("outbox", pullwire.IN_MEMORY)
        sender = pullwire.Sender(self.load_credentials(name), **options)
        self.addCleanup(self.close_endpoint, sender)
        return sender

    def receive_message(self, receiver: pullwire.Receiver) -> pullwire.Message:
        message = receiver.receive(TIMEOUT)
        assert message is not None
        return message

    def take_completions(self, sender: pullwire.Sender) -> list[pullwire.Completion]:
        sender.flush(TIMEOUT)
        completions = sender.poll_completions(0)
        for completion in completions:
            completion.acknowledge()
        return completions

    def wait_for_event(
        self, endpoint: pullwire.Sender | pullwire.Receiver, kind: pullwire.EventKind
    ) -> pullwire.Event:
        return wait_until(lambda: [e for e in endpoint.poll_events() if e.kind is kind])[0]
