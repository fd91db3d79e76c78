// Files on a sequencer's disk, and the history that users upload and download. Inputs get valid
// checksums, as anyone who edits a file can give them.
#include "base/compression.hpp"
#include "base/hash.hpp"
#include "client/binding/history_page.hpp"
#include "fuzz/fuzz_target.hpp"
#include "fuzz/seed_arenas.hpp"
#include "history/experiment/experiment_importer.hpp"
#include "history/experiment/restore_validation.hpp"
#include "history/records/arena_blobs.hpp"
#include "history/records/history_chunk.hpp"
#include "log/consensus/log_store.hpp"
#include "log/storage/blob_file.hpp"
#include "log/storage/wal_block.hpp"
#include "log/storage/whole_file.hpp"
#include "simulation/replay/logged_ticks.hpp"
#include "support/simulation.hpp"

namespace tickarena::fuzz {
namespace {

constexpr size_t kContentBytesMax = 1 << 20;
constexpr uint64_t kFuzzWorkMax = 1000;

Bytes prepend_checksum(ByteView content, uint64_t seed) {
  Bytes output;
  ByteWriter(output).write(hash_bytes(content, seed));
  return output.append(content);
}

std::vector<Bytes> make_wal_block_seeds() {
  const auto encode_part = [](uint64_t sequence, ByteView batch) {
    return encode_wal_blocks(sequence, batch).substr(sizeof(uint64_t), 64);
  };
  return {join_parts({encode_part(2, "second"), encode_part(1, "first"), encode_part(3, "")})};
}

/// Each part is the start of a block, after its checksum. Batches come out in order.
bool run_wal_blocks(ByteView input) {
  static_cast<void>(decode_wal_block(input));
  WalBatchAssembler assembler;
  for (const ByteView part : split_parts(input)) {
    Bytes content(part);
    content.resize(kWalBlockSize - sizeof(uint64_t));
    const Bytes bytes = prepend_checksum(content, kWalChecksumSeed);
    if (const Result<WalBlock> block = decode_wal_block(bytes)) {
      assembler.add_block(*block);
    }
  }
  std::optional<uint64_t> last_sequence;
  while (const auto batch = assembler.take_batch()) {
    TICKARENA_ASSERT(batch->first >= last_sequence.value_or(0));
    last_sequence = batch->first;
  }
  return last_sequence.has_value();
}

std::vector<Bytes> make_log_store_seeds() {
  pb::PartitionFileHeader header;
  header.set_partition_id(1);
  header.set_term(1);
  header.mutable_snapshot()->mutable_position()->set_index(4);
  header.mutable_snapshot()->mutable_position()->set_term(1);
  std::vector<Bytes> parts(1);
  ByteWriter writer(parts[0]);
  writer.write(uint32_t{1});
  writer.write_sized_bytes(header.SerializeAsString());
  for (uint64_t index = 4; index < 7; ++index) {
    pb::WalBatch batch;
    batch.mutable_identity()->set_cluster_history_id(make_history_id(0).value);
    pb::WalRecord& record = *batch.add_records();
    record.set_partition_id(1);
    record.set_term(1);
    record.set_is_complete(index == 6);
    record.mutable_previous()->set_index(index);
    record.mutable_previous()->set_term(1);
    *record.mutable_committed() = record.previous();
    record.add_entries()->set_term(1);
    parts.push_back(batch.SerializeAsString());
  }
  return {join_parts(parts)};
}

/// The first part is a partition file after its checksum, and the others are WAL batches.
bool run_log_store(ByteView input) {
  const std::vector<ByteView> parts = split_parts(input);
  Bytes segment;
  for (size_t index = 1; index < parts.size(); ++index) {
    segment += encode_wal_blocks(index, parts[index]);
  }
  Simulation simulation;
  SimulatedMachine& machine = simulation.add_machine("sequencer");
  Environment& environment = machine.start_process();
  FileSystem& file_system = environment.get_file_system();
  FUZZ_ASSERT_SUCCESS(
      replace_file(file_system, "log/partition-0001", prepend_checksum(parts[0], 0)));
  FUZZ_ASSERT_SUCCESS(replace_file(file_system, "log/wal-00000001", segment));
  auto store = raft::open_log_store(environment, {}, {});
  if (!store) {
    TICKARENA_ASSERT(store.error().code == ErrorCode::kUnsupportedVersion ||
                     store.error().code == ErrorCode::kConflict);
    return false;
  }
  machine.adopt(std::move(store->wal));
  bool has_entries = false;
  for (const auto& [partition_id, partition] : store->partitions) {
    if (partition.log) {
      const raft::RaftLog& log = partition.log->log;
      TICKARENA_ASSERT(log.get_commit_index() <= log.get_last_index());
      has_entries |= log.get_last_index() > log.get_snapshot_index();
    }
  }
  return has_entries;
}

std::vector<Bytes> make_blob_file_seeds() {
  return {Bytes("\x01\0\0\0", 4) + compress_blob(kListedSceneDocument)};
}

/// The input is a file without its checksum.
bool run_blob_file(ByteView input) {
  const BlobKey key{{1}, 0, "10001.scene"};
  static_cast<void>(decode_blob_file(key, input));
  Bytes file(input);
  ByteWriter(file).write(hash_bytes(input, hash_bytes(get_blob_directory(key) + "/" + key.name)));
  const Result<ByteView> frame = decode_blob_file(key, file);
  if (!frame) {
    return false;
  }
  TICKARENA_ASSERT(encode_blob_file(key, *frame) == file);
  const Result<Bytes> content = decompress_bounded_blob(*frame, kContentBytesMax);
  TICKARENA_ASSERT(!content || content->size() <= kContentBytesMax);
  return content.has_value();
}

pb::HistoryChunk make_chunk(const RecordedArena& arena) {
  pb::HistoryChunk chunk;
  chunk.set_first_tick(1);
  for (Tick tick{1}; tick <= arena.get_tick(); tick = tick.next()) {
    append_tick(chunk, arena.get_record(tick).logged_tick);
    chunk.add_state_hashes(arena.get_record(tick).state_hash);
  }
  return chunk;
}

/// Every prefix and suffix of a valid chunk is valid history too.
void check_chunk(const pb::HistoryChunk& chunk) {
  for (const uint64_t tick : chunk.command_ticks()) {
    const pb::HistoryChunk prefix = copy_prefix(chunk, tick - chunk.first_tick(), 0);
    FUZZ_ASSERT_SUCCESS(validate_chunk(prefix));
    Bytes bytes;
    append_page_ticks(chunk, {tick}, get_last_tick(chunk), bytes);
    pb::HistoryPage page;
    TICKARENA_ASSERT(page.ParseFromString(bytes));
    FUZZ_ASSERT_SUCCESS(validate_page(page, {tick}));
    TICKARENA_ASSERT_EQ(decode_ticks(prefix).size() + page.ticks_size(),
                        chunk.command_ticks_size());
  }
}

std::vector<Bytes> make_backup_seeds() {
  pb::ArenaRecord arena;
  arena.set_arena_id(10'001);
  arena.set_first_tick(1);
  arena.mutable_properties()->set_idempotency_key("key");
  arena.add_checkpoints()->set_tick(3);
  arena.add_experiments()->set_first_tick(2);
  arena.mutable_experiments(0)->set_last_tick(4);
  pb::HistoryChunk chunk = make_chunk(record_seed_arenas(6).front());
  *arena.mutable_tail() = chunk;
  return {serialize_arena_record(arena), cut_segment(chunk)};
}

/// The input is an arena record or a history segment of a backup.
bool run_backup(ByteView input) {
  const Result<pb::ArenaRecord> arena = parse_restored_record(input);
  if (arena) {
    check_chunk(arena->tail());
  }
  const Result<void> segment = validate_restored_blob("10001.history.1", compress_blob(input));
  if (segment) {
    check_chunk(parse_segment(input).value());
  }
  return arena || segment;
}

/// Returns pairs of consecutive pages; one pair starts with a scene, the next with a checkpoint.
std::vector<std::vector<pb::HistoryPage>> make_page_sequences() {
  std::vector<std::vector<pb::HistoryPage>> sequences;
  for (RecordedArena& arena : record_seed_arenas(4)) {
    sequences.push_back({arena.make_page({1}, {2}, {2}), arena.make_page({3}, {4}, {4})});
    Bytes checkpoint;
    arena.get_producer().get_world().save(checkpoint);
    arena.run_tick();
    arena.run_tick();
    sequences.push_back({arena.make_page({5}, {5}, {5}), arena.make_page({6}, {6}, {6})});
    sequences.back().front().set_checkpoint(checkpoint);
  }
  return sequences;
}

std::vector<Bytes> make_history_page_seeds() {
  std::vector<Bytes> seeds;
  for (const auto& pages : make_page_sequences()) {
    seeds.push_back(pages.front().SerializeAsString());
  }
  return seeds;
}

void assert_equal_pages(const binding::HistoryPage& actual, const pb::HistoryPage& expected) {
  TICKARENA_ASSERT(actual.scene == expected.scene() && actual.checkpoint == expected.checkpoint());
  TICKARENA_ASSERT_EQ(actual.first_tick.value, expected.first_tick());
  TICKARENA_ASSERT(std::ranges::equal(actual.state_hashes, expected.state_hashes()));
  const auto is_same_command = [](const world::TickCommand& left, const pb::LoggedCommand& right) {
    return left.sender.value == right.participant_id() && left.is_teacher == right.is_teacher() &&
           left.data == right.data();
  };
  TICKARENA_ASSERT(std::equal(
      actual.ticks.begin(), actual.ticks.end(), expected.ticks().begin(), expected.ticks().end(),
      [&](const binding::HistoryPage::LoggedTick& left, const pb::LoggedTick& right) {
        return left.tick.value == right.tick() &&
               std::equal(left.commands.begin(), left.commands.end(), right.commands().begin(),
                          right.commands().end(), is_same_command);
      }));
}

/// The SDKs' reader agrees with Protobuf on whatever a server can send.
bool run_history_page(ByteView input) {
  static_cast<void>(binding::parse_history_page(input));
  pb::HistoryPage page;
  if (!page.ParseFromArray(input.data(), static_cast<int>(input.size()))) {
    return false;
  }
  page.DiscardUnknownFields();
  const Bytes encoding = page.SerializeAsString();
  assert_equal_pages(binding::parse_history_page(encoding).value(), page);
  return true;
}

std::vector<Bytes> make_experiment_seeds() {
  std::vector<Bytes> seeds;
  for (const auto& pages : make_page_sequences()) {
    pb::ExperimentHeader header;
    header.set_name("name");
    header.set_engine_version(physics::kEngineVersion);
    header.set_first_tick(pages[0].first_tick());
    header.set_last_tick(pages[1].first_tick() + pages[1].tick_count() - 1);
    header.set_verified_tick(header.last_tick());
    seeds.push_back(join_parts(
        {header.SerializeAsString(), pages[0].SerializeAsString(), pages[1].SerializeAsString()}));
  }
  return seeds;
}

/// An imported arena satisfies the invariants that a restore checks.
bool import_file(ByteView file) {
  ExperimentImporter importer(
      {.content_bytes_max = kContentBytesMax, .tick_count_max = 1000, .work_max = kFuzzWorkMax});
  importer.add_input(file);
  importer.add_input({});
  while (!importer.is_complete()) {
    if (!importer.run_slice([] { return true; })) {
      return false;
    }
  }
  pb::ArenaRecord record = importer.get_record();
  record.set_missing_blob_count(list_arena_blobs(record).size());
  while (const auto blob = importer.take_blob()) {
    TICKARENA_ASSERT(blob->name() == get_next_blob_name(record));
    FUZZ_ASSERT_SUCCESS(validate_restored_blob(blob->name(), blob->frame()));
    record_uploaded_blob(record, *blob);
  }
  TICKARENA_ASSERT(record.missing_blob_count() == 0);
  FUZZ_ASSERT_SUCCESS(parse_restored_record(serialize_arena_record(record)));
  return true;
}

/// Each part is a record before compression. The input is also tried as the bytes of records.
bool run_experiment_file(ByteView input) {
  Bytes file = "tickarena experiment 1\n";
  import_file(file + Bytes(input));
  ByteWriter writer(file);
  uint64_t checksum = 0;
  for (const ByteView part : split_parts(input)) {
    const Bytes frame = compress_blob(part);
    checksum = hash_bytes(frame, checksum);
    writer.write(static_cast<uint32_t>(frame.size()));
    writer.write(checksum);
    writer.write_bytes(frame);
  }
  return import_file(file);
}

}  // namespace

std::vector<FuzzTarget> get_storage_targets() {
  return {{"wal_blocks", make_wal_block_seeds, run_wal_blocks},
          {"log_store", make_log_store_seeds, run_log_store},
          {"blob_file", make_blob_file_seeds, run_blob_file},
          {"backup", make_backup_seeds, run_backup},
          {"history_page", make_history_page_seeds, run_history_page},
          {"experiment_file", make_experiment_seeds, run_experiment_file}};
}

}  // namespace tickarena::fuzz
