"""Deleting a sign-in service's key ends the access that came from its tokens. No file does."""

import asyncio

from access_fixture import AccessTest
from client.messages import ERROR_NAMES
from fixture import CONNECTION_ERROR, TIMEOUT_S, receive_error, wait_until
from key_fixture import KeyClusterTest, generate_service


class SignInTest(AccessTest, KeyClusterTest):
    async def asyncSetUp(self):
        await super().asyncSetUp()
        self.key, self.token = generate_service()
        await self.install_first_sign_in_keys(self.token, self.key)
        self.arena = await self.create_arena(self.token)
        self.teacher = (await self.call(self.token, "POST", f"{self.arena}/join"))["token"]

    async def get_view_error(self, token):
        """Returns the error in a router's first message, or None. Retries after `unavailable`."""
        async with asyncio.timeout(TIMEOUT_S):
            while (message := await (await self.open_view(token)).recv())[0] == CONNECTION_ERROR:
                if (error := ERROR_NAMES[message[1]]) != "unavailable":
                    return error
                await asyncio.sleep(0.2)
        return None

    async def get_status(self, gateway_index):
        return (await self.send_to_gateway(gateway_index, self.token, "GET", "/v1/arenas"))[0]

    async def wait_for_reports(self, gateway_index=0):
        async def is_committed():
            request = self.admin, "POST", "/v1/revocations", {"subject": "other"}
            return (await self.send_to_gateway(gateway_index, *request))[0] == 201

        # The first waits for every node's report, and the others for the commit and map after it.
        for _ in range(3):
            await wait_until(is_committed)

    async def restart_gateway(self, gateway_index, content):
        node_ids = [self.cluster.gateways[gateway_index]]
        self.cluster.kill_nodes(node_ids)
        (self.cluster.directory / "sign_in.pem").write_bytes(content)
        self.cluster.start_nodes(node_ids)
        await self.wait_for_listeners(node_ids)
        await self.wait_for_reports(gateway_index)


class RotationTest(SignInTest):
    async def test_identities_and_links_last_as_long_as_the_key(self):
        new_key, new_token = generate_service()
        link = await self.create_link(self.token, self.arena, "student")
        await self.reload_key_file("sign_in.pem", self.key.replace(b"\n", b"\r\n"), new_key)
        await self.wait_for_reports()
        self.assertEqual(await self.get_error(new_token, "GET", "/v1/arenas"), "unavailable")
        await self.change_key("enable", new_key)
        self.assertIsNone(await self.get_view_error(self.teacher))
        student, session, view = await self.connect_student(link)

        await self.change_key("delete", self.key)
        for token in self.token, self.teacher, link["token"], student:
            self.assertEqual(await self.get_error(token, "POST", "/v1/join"), "unauthenticated")
        for socket in session, view:
            self.assertEqual(await receive_error(socket), "unauthenticated")
        self.cluster.kill_nodes(self.cluster.routers)
        self.cluster.start_nodes(self.cluster.routers)
        await self.wait_for_cluster()
        self.assertEqual(await self.get_view_error(self.teacher), "unauthenticated")
        link = await self.create_link(new_token, self.arena, "student")
        self.assertIsNone(await self.get_view_error(await self.join(link)))
        await self.connect_student(link)


class MissedChangeTest(SignInTest):
    async def test_gateway_that_missed_a_disabling_does_not_restore_the_key(self):
        self.cluster.kill_nodes(self.cluster.gateways[1:])
        output = await self.change_key("disable", self.key)
        self.assertEqual(output["unconfirmed_node_ids"], self.cluster.gateways[1:])
        self.cluster.kill_nodes(self.cluster.node_ids)
        self.cluster.start_nodes(self.cluster.node_ids)
        await self.wait_for_cluster()
        await self.reload_key_file("sign_in.pem", self.key)
        await self.wait_for_reports()
        self.assertEqual(await self.get_view_error(self.teacher), "unauthenticated")
        self.assertEqual([await self.get_status(index) for index in (0, 1)], [401, 401])

        self.cluster.kill_nodes(self.cluster.gateways[1:])
        await self.change_key("enable", self.key)
        self.assertIsNone(await self.get_view_error(self.teacher))
        self.assertEqual(await self.get_status(0), 200)


class WrongFileTest(SignInTest):
    async def test_wrong_file_on_one_of_two_gateways_does_not_end_sign_in(self):
        wrong_key, wrong_token = generate_service()
        await self.reload_key_file("sign_in.pem", wrong_key, node_ids=self.cluster.gateways[1:])
        await self.wait_for_reports()
        self.assertEqual([await self.get_status(index) for index in (0, 1)], [200, 503])
        self.assertEqual((await self.send_to_gateway(1, wrong_token, "GET", "/v1/arenas"))[0], 503)
        self.assertIsNone(await self.get_view_error(self.teacher))


class OutdatedFileTest(SignInTest):
    async def test_outdated_file_on_the_only_running_gateway_deletes_no_key(self):
        await self.wait_for_reports()
        self.cluster.kill_nodes(self.cluster.gateways[1:])
        await self.restart_gateway(0, b"")
        await self.restart_gateway(1, self.key)
        self.assertEqual(await self.get_status(1), 200)
        self.assertIsNone(await self.get_view_error(self.teacher))


class RemovalFromAllFilesTest(SignInTest):
    async def test_gateways_admit_nobody_and_status_names_the_missing_command(self):
        await self.reload_key_file("sign_in.pem")
        await self.wait_for_reports()
        self.assertEqual(await self.get_status(0), 401)
        self.assertEqual(await self.get_error(self.teacher, "POST", "/v1/join"), "unavailable")
        self.assertEqual(await self.get_error("invalid", "GET", "/v1/arenas"), "unauthenticated")
        advice = f"tickarena key delete {await self.get_fingerprint(self.key)}"
        _, status = await self.cluster.run_admin_command("status")
        self.assertTrue(status["is_ready"])
        self.assertIn(advice, str(status["problems"]))
        log_file = self.cluster.directory / f"node-{self.cluster.gateways[0]}.log"
        self.assertIn(advice, log_file.read_text())
        await self.change_key("delete", self.key)
        await self.run_configured_command("wait")
