#!/usr/bin/env python3
"""Plants one bug at a time in the production code and expects a checker to report it.

Each bug is a copy of one source file with one substitution, linked ahead of the original. The
working tree is not modified. Usage: check_planted_bugs.py BUILD_DIRECTORY [BUG_NAME...]
"""

import concurrent.futures
import dataclasses
import functools
import json
import os
import pathlib
import shlex
import subprocess
import sys
import tempfile

REPOSITORY = pathlib.Path(__file__).resolve().parents[2]
SEED_COUNT = 2000
CORE_COUNT = len(os.sched_getaffinity(0))


@dataclasses.dataclass
class PlantedBug:
    name: str
    # Any one of these checkers must report it.
    checkers: tuple[str, ...]
    path: str
    original: str
    replacement: str
    # Empty: each seed selects its schedule.
    schedule: str = ""
    # The library that is compiled with the bug. Empty: the one that has `path`.
    library_directory: str = ""


PLANTED_BUGS = [
    PlantedBug(
        "list_connected_student",
        ("attendance",),
        "src/roles/sequencer/leadership/round_absences.cpp",
        "sessions->is_responsive(id)",
        "sessions->is_responsive(id) && id.value != 2",
        schedule="attendance",
    ),
    PlantedBug(
        "await_dead_router",
        ("attendance",),
        "src/roles/sequencer/leadership/router_outage_tracker.cpp",
        "disconnected_id && !has_connected_router",
        "disconnected_id || !has_connected_router",
        schedule="attendance",
    ),
    PlantedBug(
        "evict_without_read_back",
        ("saved",),
        "src/roles/sequencer/storage/pack_store.cpp",
        "read_with_digest({key, 0, size}, 0, false, verify);",
        "verify(Bytes(size, 0), digest);",
    ),
    PlantedBug(
        "release_before_fence",
        ("listing", "quota", "duplicate"),
        "src/cluster/directory/directory_client.cpp",
        "&pb::Ticket::arena_id) != 0",
        "&pb::Ticket::arena_id) < 0",
    ),
    PlantedBug(
        "reserve_used_key",
        ("duplicate",),
        "src/roles/sequencer/state/directory_state.cpp",
        "reservation.requires_unused_key() &&",
        "false &&",
    ),
    PlantedBug(
        "reserve_beyond_quota",
        ("quota",),
        "src/roles/sequencer/state/directory_state.cpp",
        "count_max - (is_counted ? 0 : 1)",
        "count_max",
    ),
    PlantedBug(
        "skip_home_scan",
        ("listing",),
        "src/roles/sequencer/administration/index_builder.cpp",
        "continue_source({source.partition_id});",
        "finish_source(source);",
        schedule="growth",
    ),
    PlantedBug(
        "acknowledge_before_sync",
        ("saved",),
        "src/log/storage/wal.cpp",
        "TICKARENA_RETURN_IF_ERROR(extent.file->sync());",
        "",
        "outdated_majority",
    ),
    PlantedBug(
        "vote_while_recovering",
        ("saved", "fork"),
        "src/log/consensus/raft_member.cpp",
        "finish_recovery_round(recovery_.evaluate_answers());",
        "recovery_.force_completion();",
    ),
    PlantedBug(
        "release_unmatched_frame",
        ("identical",),
        "src/cluster/replica_votes.hpp",
        "if (vote.value != value) {",
        "if (false) {",
        library_directory="src/roles/router",
    ),
    PlantedBug(
        "skip_tick",
        ("order",),
        "src/roles/router/viewer_writer.cpp",
        "const ByteView message = ring.get_frame(planned_.next_tick)->get_message();",
        "const bool is_skipped = !buffers_.empty() && planned_.next_tick.value % 16 == 0;\n"
        "const ByteView message ="
        '    is_skipped ? "" : ring.get_frame(planned_.next_tick)->get_message();',
    ),
    PlantedBug(
        "forget_session",
        ("saved", "outcome"),
        "src/roles/sequencer/leadership/arena_sessions.cpp",
        "if (connection.first_unresolved_sequence == 0) {",
        "if (true) {",
    ),
    PlantedBug(
        "refuse_pending_command",
        ("outcome",),
        "src/client/core/command_session.cpp",
        "observer_.on_command_pending(",
        "[&](CommandId id) { observer_.on_command_refused(id, {}); }(",
    ),
    PlantedBug(
        "ignore_expiry_tick",
        ("expiry",),
        "src/cluster/relay/command_relay.cpp",
        "forwarded.set_expiry_tick(command.expiry_tick.value);",
        "",
        schedule="client_outage",
    ),
    PlantedBug(
        "report_stale_late",
        ("stale",),
        "src/client/core/view_session.cpp",
        "kLiveAgeMax = limits::kStaleAge - 20ms;",
        "kLiveAgeMax = limits::kStaleAge + 20ms;",
    ),
    PlantedBug(
        "demote_stopped_voters",
        ("quorum",),
        "src/log/consensus/membership_planner.cpp",
        "if (!is_target_usable) {",
        "if (const NodeSet running_ids = intersect(voter_ids, conditions.in_service_ids);\n"
        "    running_ids.size() >= 2 && running_ids != voter_ids) {\n"
        "  return make_joint(current, running_ids);\n"
        "}\n"
        "if (!is_target_usable) {",
        "last_members",
    ),
    PlantedBug(
        "install_snapshot_without_blobs",
        ("saved",),
        "src/log/consensus/hosted_partition_state_machine.cpp",
        "if (staged_ && staged_->is_prepared) {",
        "if (staged_) {",
        "catch_up",
    ),
    PlantedBug(
        "keep_abandoned_frames",
        ("identical",),
        "src/roles/router/arena_feed.cpp",
        "    start_generation(generation);",
        "generation_ = generation; subscriptions_.start_generation(generation);"
        "relay_.start_generation(generation);",
        "forced_recovery",
    ),
    PlantedBug(
        "hide_generation_from_viewers",
        ("identical",),
        "src/roles/router/arena_feed.cpp",
        "publish(StreamStart{generation_});",
        "publish(StreamStart{});",
        "forced_recovery",
    ),
    PlantedBug(
        "ignore_log_generation",
        ("identical",),
        "src/roles/sequencer/state/arena_table.cpp",
        "return std::max(term_generation, restore_generation_);",
        "return restore_generation_;",
        "forced_recovery",
    ),
    PlantedBug(
        "certify_old_disk",
        ("saved", "fork"),
        "src/log/consensus/log_store.cpp",
        "if (stored && reaches_marker(*stored, marker)) {",
        "if (stored) {",
        "outdated_majority",
    ),
    PlantedBug(
        "report_ready_before_verification",
        ("repaired",),
        "src/roles/sequencer/partition_backfill.cpp",
        "verification_ = Verification::kRunning;",
        "verification_ = Verification::kComplete; return;",
    ),
    PlantedBug(
        "serve_replaced_generation",
        ("saved",),
        "src/log/consensus/member_state.hpp",
        "(is_plan_committed(plan) || is_sole_survivor());",
        "false;",
        "rival_survivors",
    ),
]


def build_mutant(bug, build_directory, output_directory):
    """Returns the path of a tickarena-dst executable that has `bug`."""
    source_path = REPOSITORY / bug.path
    source = source_path.read_text()
    if source.count(bug.original) != 1:
        sys.exit(f"{bug.name}: expected one occurrence of {bug.original!r} in {bug.path}")
    mutant_source = output_directory / pathlib.Path(bug.path).relative_to("src")
    mutant_source.parent.mkdir(parents=True)
    mutant_source.write_text(source.replace(bug.original, bug.replacement))
    mutant_object = output_directory / "mutant.o"
    executable = output_directory / "tickarena-dst"

    entries = json.loads((build_directory / "compile_commands.json").read_text())
    directive = f'#include "{source_path}"'
    prefix = f'#include "{REPOSITORY / (bug.library_directory or source_path.parent)}/'
    entry = next(entry for entry in entries if prefix in pathlib.Path(entry["file"]).read_text())
    unity_source = output_directory / "unity.cpp"
    unity_source.write_text(
        pathlib.Path(entry["file"]).read_text().replace(directive, f'#include "{mutant_source}"')
    )
    compile_command = shlex.split(entry["command"])
    # A mutant header hides the original from the sources of its library.
    compile_command.insert(1, f"-I{output_directory}")
    compile_command[compile_command.index("-o") :] = ["-w", "-o", mutant_object, "-c"]
    subprocess.run([*compile_command, unity_source], cwd=build_directory, check=True)

    link_command = subprocess.check_output(
        ["ninja", "-t", "commands", "-s", "bin/tickarena-dst"], cwd=build_directory, text=True
    ).replace("-o bin/tickarena-dst", shlex.join([str(mutant_object), "-o", str(executable)]))
    subprocess.run(link_command, shell=True, cwd=build_directory, check=True)
    return executable


def find_report(bug, executable, batch_size):
    """Returns the first report of one of the bug's checkers, or None."""
    command = [executable, f"--count={batch_size}", f"--max-failures={batch_size}"]
    if bug.schedule:
        command.append(f"--schedule={bug.schedule}")
    for seed in range(1, SEED_COUNT, batch_size):
        output = subprocess.run(
            [*command, f"--seed={seed}"],
            capture_output=True,
            text=True,
        ).stdout
        for line in output.splitlines():
            if any(f": {checker}: " in line for checker in bug.checkers):
                return line
    return None


def check_bug(bug, build_directory, batch_size):
    """Prints the bug's first report, and returns whether there is one."""
    with tempfile.TemporaryDirectory() as directory:
        executable = build_mutant(bug, build_directory, pathlib.Path(directory))
        report = find_report(bug, executable, batch_size)
    print(f"{bug.name}: {report or f'NOT DETECTED in {SEED_COUNT} seeds'}\n", end="", flush=True)
    return report is not None


def main():
    build_directory = pathlib.Path(sys.argv[1]).resolve()
    bugs = [bug for bug in PLANTED_BUGS if bug.name in sys.argv[2:] or not sys.argv[2:]]
    check = functools.partial(
        check_bug, build_directory=build_directory, batch_size=max(CORE_COUNT // 4, 2)
    )
    with concurrent.futures.ThreadPoolExecutor(CORE_COUNT) as executor:
        missed_count = list(executor.map(check, bugs)).count(False)
    print(f"{len(bugs) - missed_count} passed, {missed_count} failed")
    return 1 if missed_count or not bugs else 0


if __name__ == "__main__":
    sys.exit(main())
