"""The advice of `tickarena status` leads to a command that ends the outage."""

from backup_fixture import BackupClusterTest
from fixture import wait_until


class OutageAdviceTest(BackupClusterTest):
    async def test_status_names_forced_recovery_when_declare_lost_is_refused(self):
        cluster, condition = self.cluster, "no majority of voters has a log"
        survivor_id, empty_id, missing_id = cluster.sequencers
        await self.create_arenas(1)
        await self.check_command("wait")
        cluster.power_off_nodes([survivor_id, missing_id])
        self.erase_sequencers([empty_id])
        cluster.start_nodes([survivor_id, empty_id])

        async def is_condition_reported():
            return condition in str(await cluster.run_log_command(survivor_id, "status"))

        async def is_advice_reported():
            status = str(await cluster.run_admin_command("status"))
            expected = f"sequencers [{missing_id}] are unreachable", condition, "force-recovery"
            return all(text in status for text in expected)

        await wait_until(is_condition_reported)
        refusal = await cluster.run_log_command(survivor_id, "declare-lost", missing_id)
        self.assertIn("only a forced recovery", str(refusal))
        await wait_until(is_advice_reported)

        async def is_recovery_accepted():
            arguments = "force-recovery", "--accept-data-loss"
            return (await cluster.run_log_command(survivor_id, *arguments))[0] == 0

        await wait_until(is_recovery_accepted)
        await self.wait_for_cluster()

    async def test_arena_status_does_not_call_a_reachable_majority_sufficient(self):
        cluster = self.cluster
        body = {"name": "a", "scene": {}}
        arena_id = (await self.call(self.admin, "POST", "/v1/arenas", body))["id"]
        await self.check_command("wait")
        cluster.power_off_nodes(cluster.sequencers)
        cluster.start_nodes(cluster.sequencers[:2])
        first_id, second_id = sorted(cluster.sequencers[:2])

        async def reaches_majority_without_leader():
            self.status = str(await cluster.run_admin_command("status", arena_id))
            return any(
                f"reaches {ids}" in self.status
                for ids in (f"[{first_id},{second_id}]", f"[{second_id},{first_id}]")
            )

        await wait_until(reaches_majority_without_leader)
        self.assertIn("a recovery can need every member; see `tickarena log status`", self.status)
        self.assertNotIn("are needed", self.status)
