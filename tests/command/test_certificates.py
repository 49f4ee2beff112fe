"""`cert`, and how `send` and `receive` use its output."""

import shutil
import signal

from command_case import COMMAND, TIMEOUT, CommandCase, wait_until


class CertificateTest(CommandCase):
    def read_keys(self) -> dict[str, bytes]:
        paths = (self.directory / "pki").rglob("*key.pem")
        return {str(path.relative_to(self.directory)): path.read_bytes() for path in paths}

    def test_keys_are_private_and_never_overwritten(self) -> None:
        keys = self.read_keys()
        self.assertEqual({(self.directory / name).stat().st_mode & 0o777 for name in keys}, {0o600})
        self.run_command("cert", "ca", status=1)
        self.run_command("cert", "issue", "new", "gw1", status=1)
        self.run_command("cert", "issue", "--renew", "authority_key.pem", status=1)
        self.run_command("cert", "issue", "../outside", status=2)
        self.run_command("cert", "issue", "--directory=absent", "gw3", status=2)
        self.assertEqual(self.read_keys(), keys)

        self.run_command("cert", "issue", "--renew", "gw1")
        self.run_command("cert", "issue", "--renew", "gw1")
        renewed = self.read_keys()
        self.assertEqual(renewed["pki/gw1~1/private_key.pem"], keys["pki/gw1/private_key.pem"])
        self.assertEqual(len(set(renewed.values())), len(keys) + 2)

    def test_names_that_differ_only_in_case_are_refused(self) -> None:
        for names in (["AGG"], ["--renew", "Agg"], ["new", "NEW"]):
            self.assertIn(
                "only in case", self.run_command("cert", "issue", *names, status=1).stderr
            )
        (self.directory / "pki/agg").rename(self.directory / "deployed")
        self.run_command("cert", "issue", "AGG", status=1)
        self.run_command("cert", "issue", "agg", "NEW")
        # An authority of an earlier release has only the directories.
        shutil.rmtree(self.directory / "pki/.issued")
        self.run_command("cert", "issue", "GW1", status=1)

    def test_a_role_limits_a_certificate_across_renewals(self) -> None:
        self.run_command("cert", "issue", "--role=gateway", "gw3", status=2)
        self.run_command("cert", "issue", "--renew", "--role=sender", "gw1")
        self.run_command("cert", "issue", "--renew", "--role=receiver", "agg")
        self.assertEqual(self.run_command("cert", "issue", "--renew", "gw1", "agg").stderr, "")
        options = ["--credentials=pki/gw1", f"--listen={self.address}", "--directory=inbox"]
        self.assertIn("wrong role", self.run_command("receive", *options, status=1).stderr)
        self.start_receiver("--directory=inbox")
        self.assertIn("wrong role", self.send_refused("agg"))
        self.send_files("-")

    def send_refused(self, name: str, *arguments: str) -> str:
        options = [*self.list_sender_options(name), *arguments]
        return self.run_command("send", "-", *options, status=1).stderr

    def test_revocation_takes_effect_on_reload(self) -> None:
        receiver = self.start_receiver("--directory=inbox")
        self.send_files("-", name="gw2")
        self.run_command("cert", "revoke", "gw2")
        shutil.copy(self.directory / "pki/revocation_list.pem", self.directory / "pki/agg")
        receiver.child.send_signal(signal.SIGHUP)
        receiver.wait_for_record("reloaded")
        self.assertIn("revoked", self.send_refused("gw2"))
        self.send_files("-")

    def expect_revoked(self, *names: str) -> None:
        shutil.copy(self.directory / "pki/revocation_list.pem", self.directory / "pki/agg")
        self.start_receiver("--directory=inbox")
        for name in names:
            self.assertIn("revoked", self.send_refused(name))
        self.send_files("-")

    def test_concurrent_revocations_all_apply(self) -> None:
        names = [f"branch{index}" for index in range(12)]
        self.run_command("cert", "issue", *names)
        for process in [self.start_program(COMMAND, "cert", "revoke", name) for name in names]:
            self.assertEqual(process.child.wait(TIMEOUT), 0)
        self.expect_revoked(*names)

    def test_revoking_a_name_revokes_each_of_its_certificates(self) -> None:
        # An authority of an earlier release has no record of its certificates.
        self.write_file("pki/.issued/gw2", b"")
        self.run_command("cert", "issue", "--renew", "gw2")
        (self.directory / "pki/gw2").rename(self.directory / "pki/deployed")
        self.run_command("cert", "issue", "gw2")
        self.run_command("cert", "revoke", "gw2")
        self.expect_revoked("gw2~1", "deployed", "gw2")

    def test_revoking_the_path_of_a_name_revokes_each_of_its_certificates(self) -> None:
        self.run_command("cert", "issue", "gw3")
        self.run_command("cert", "issue", "--renew", "gw2", "gw3")
        self.run_command("cert", "revoke", self.directory / "pki/gw2", "pki/gw3/")
        self.expect_revoked("gw2~1", "gw2", "gw3~1", "gw3")

    def test_revoking_a_previous_certificate_keeps_the_current_one(self) -> None:
        self.run_command("cert", "issue", "--renew", "gw1")
        self.run_command("cert", "revoke", "gw1~1")
        self.expect_revoked("gw1~1")

    def test_revoking_a_name_fails_while_one_of_its_certificates_is_unknown(self) -> None:
        self.write_file("pki/.issued/gw2", b"")
        (self.directory / "pki/gw2").rename(self.directory / "pki/deployed")
        self.run_command("cert", "issue", "gw2")
        self.assertIn("PEM file", self.run_command("cert", "revoke", "gw2", status=1).stderr)
        self.run_command("cert", "revoke", "pki/deployed/certificate.pem")
        self.expect_revoked("deployed", "gw2")

    def test_inspect_reads_receipts_with_a_revocation_list(self) -> None:
        self.run_command("cert", "revoke", "gw2")
        shutil.copy(self.directory / "pki/revocation_list.pem", self.directory / "pki/agg")
        receiver = self.start_receiver("--directory=inbox")
        self.send_files("-")
        receiver.stop()
        self.assertIn("gw1", self.run_command("inspect", "inbox/.receipts").stdout)

    def test_renewal_keeps_the_role_after_the_directory_was_moved(self) -> None:
        self.run_command("cert", "issue", "--renew", "--role=sender", "gw1")
        (self.directory / "pki/gw1").rename(self.directory / "deployed")
        self.run_command("cert", "issue", "--renew", "gw1")
        options = ["--credentials=pki/gw1", f"--listen={self.address}"]
        self.assertIn("wrong role", self.run_command("doctor", *options, status=1).stdout)

    def test_revocation_of_a_receiver_outlasts_a_restart_of_the_sender(self) -> None:
        (self.directory / "source").mkdir()
        sender = self.start_sender("--outbox=out", "--watch", "--remove", "source")
        wait_until((self.directory / "out").exists)
        self.run_command("cert", "revoke", "agg")
        path = self.directory / "pki/gw1/revocation_list.pem"
        shutil.copy(self.directory / "pki/revocation_list.pem", path)
        obstacle = self.directory / "out/revocations.pem.new"
        obstacle.mkdir()
        result = self.run_command("reload", str(sender.child.pid), status=1)
        self.assertIn("error: the credentials are in use, but", result.stderr)
        obstacle.rmdir()
        self.run_command("reload", str(sender.child.pid))
        sender.kill()
        path.unlink()
        self.start_receiver("--directory=inbox")
        arguments = ["send", *self.list_sender_options(), "-", "--outbox=out"]
        self.assertIn("revoked", self.run_command(*arguments, status=1).stderr)
        stored_path = self.directory / "out/revocations.pem"
        stored_path.unlink()
        # A read of a directory fails.
        stored_path.symlink_to(self.directory)
        self.assertIn("cannot read", self.run_command(*arguments, status=1).stderr)
        stored_path.unlink()
        self.write_file("out/revocations.pem", bytes(100))
        self.assertIn("damaged", self.run_command(*arguments).stderr)
        self.assertNotIn("damaged", self.run_command(*arguments).stderr)

    def test_allow_is_case_sensitive(self) -> None:
        self.start_receiver("--directory=inbox", "--allow=GW1")
        self.assertIn("unauthorized", self.send_refused("gw1"))

    def test_failed_reload_keeps_the_credentials(self) -> None:
        receiver = self.start_receiver("--directory=inbox")
        self.write_file("pki/agg/private_key.pem", b"damaged")
        receiver.child.send_signal(signal.SIGHUP)
        receiver.wait_for_error("keeping the previous credentials")
        self.send_files("-")

    def test_allow_admits_only_matching_names(self) -> None:
        self.start_receiver("--directory=inbox", "--allow=*1")
        self.send_files("-")
        self.assertIn("unauthorized", self.send_refused("gw2"))

    def test_signed_request_keeps_the_private_key_on_its_host(self) -> None:
        request = ["cert", "request", "gw3", "--directory=host"]
        self.run_command(*request)
        self.assertIn("exists", self.run_command(*request, status=1).stderr)
        issue = ["cert", "issue", "--role=sender", "--request=host/request.pem"]
        self.assertIn("is not for gw4", self.run_command(*issue, "gw4", status=1).stderr)
        self.assertIn("one name", self.run_command(*issue, "gw3", "gw4", status=2).stderr)
        result = self.run_command("cert", "issue", "gw3", "--request=pki/authority.pem", status=1)
        self.assertIn("no valid PEM certificate request", result.stderr)
        self.run_command(*issue, "gw3")
        key_path = self.directory / "pki/gw3/private_key.pem"
        self.assertFalse(key_path.exists())
        (self.directory / "host/private_key.pem").rename(key_path)
        self.assertEqual(key_path.stat().st_mode & 0o777, 0o600)
        self.start_receiver("--directory=inbox")
        self.send_files(self.write_file("batch", b"content"), name="gw3")
