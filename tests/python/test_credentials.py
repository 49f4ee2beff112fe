"""Encrypted private keys."""

import pullwire
from command_case import CommandCase


class CredentialsTest(CommandCase):
    def test_encrypted_key_needs_its_passphrase(self) -> None:
        certificate, plain_key, authority = self.list_pem_files("gw1")
        key = self.directory / "key.pem"
        self.run_program(
            "openssl", "pkey", "-in", plain_key, "-out", key, "-aes256", "-passout", "pass:secret"
        )
        paths = (certificate, key, authority)
        texts = [path.read_text() for path in paths]
        self.assertEqual(pullwire.Credentials.load_files(*paths, passphrase="secret").name, "gw1")
        self.assertEqual(pullwire.Credentials.parse_pem(*texts, passphrase=b"secret").name, "gw1")
        with self.assertRaisesRegex(pullwire.Error, "there is no passphrase"):
            pullwire.Credentials.load_files(*paths)
