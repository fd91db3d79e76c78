#include "roles/sequencer/offload/upload_job.hpp"

#include <algorithm>

#include "base/compression.hpp"
#include "base/coverage.hpp"
#include "base/hash.hpp"
#include "history/records/stored_blobs.hpp"

namespace tickarena {
namespace {

/// The delay doubles with each failure.
constexpr Duration kUploadRetryDelayMin = 250ms;
constexpr Duration kUploadRetryDelayMax = 8s;
/// Lets reads, for which someone waits, pass in the background queue.
constexpr Duration kSealDelay = 1s;

}  // namespace

UploadJob::UploadJob(LeaderContext& context, PackProposer& proposer, uint32_t origin_index,
                     ArenaId arena_id, std::function<void(bool)> on_finished)
    : context_(context),
      proposer_(proposer),
      origin_index_(origin_index),
      arena_id_(arena_id),
      on_finished_(std::move(on_finished)) {}

void UploadJob::upload_blobs(std::vector<std::string> names) {
  names_ = std::move(names);
  read_next_blob();
}

void UploadJob::upload_archived_arena(uint64_t archival_count) {
  context_.blobs.read_record(arena_id_, archival_count,
                             guard_callback([this](Result<pb::ArenaRecord> record) {
                               if (!record) {
                                 commit_packs(/*is_abandoned=*/true);
                                 return;
                               }
                               upload_blobs(list_local_blobs(draft_->record.emplace(*record)));
                             }));
}

void UploadJob::read_next_blob() {
  const bool has_read_all = next_name_index_ == names_.size();
  if (has_read_all && draft_->frames.empty() && (!draft_->record || draft_->commit.has_record())) {
    commit_packs(/*is_abandoned=*/false);
  } else if (has_read_all || draft_->size_bytes >= context_.node.options.offload.pack_bytes) {
    context_.blobs.get_pack_store().get_upload_pacer().schedule_upload(
        draft_->size_bytes, guard_callback([this] { seal_pack(); }));
  } else {
    const std::string& name = names_[next_name_index_++];
    context_.blobs.read_frame(name, guard_callback([this, name](Result<Bytes> frame) {
                                add_blob(name, std::move(frame));
                              }));
  }
}

void UploadJob::add_blob(const std::string& name, Result<Bytes> frame) {
  if (frame) {
    draft_->size_bytes += frame->size();
    draft_->frames.emplace_back(get_blob_id(name), std::move(*frame));
  } else if (is_recomputable_blob(name)) {
    draft_->commit.add_dropped_blob_ids(get_blob_id(name));
  } else {
    commit_packs(/*is_abandoned=*/true);
    return;
  }
  read_next_blob();
}

void UploadJob::seal_pack() {
  Environment& environment = context_.node.environment;
  draft_->intent.set_origin_index(origin_index_);
  draft_->intent.set_arena_id(arena_id_.value);
  draft_->intent.set_upload_id(environment.generate_random());
  environment.run_task(
      TaskQueue::kBackground, environment.get_time() + kSealDelay,
      [draft = draft_, is_last = next_name_index_ == names_.size(),
       format = context_.get_record_format()] { build_object(*draft, is_last, format); },
      guard_callback([this] {
        pb::PackChange change;
        *change.mutable_intent() = draft_->intent;
        proposer_.propose_change(arena_id_, std::move(change), [this] { upload_pack(); });
      }));
}

void UploadJob::build_object(Draft& draft, bool is_last, uint32_t record_format) {
  pb::Pack empty_pack;
  empty_pack.set_origin_index(draft.intent.origin_index());
  empty_pack.set_upload_id(draft.intent.upload_id());
  Bytes content;
  content.reserve(std::exchange(draft.size_bytes, 0));
  if (!draft.frames.empty()) {
    pb::Pack& pack = *draft.commit.add_packs() = empty_pack;
    for (const auto& [blob_id, frame] : std::exchange(draft.frames, {})) {
      add_pack_entry(pack, blob_id, content.size(), frame);
      content += frame;
    }
  }
  if (is_last && draft.record) {
    draft.record->mutable_packs()->MergeFrom(draft.commit.packs());
    draft.record->set_archival_count(draft.record->archival_count() + 1);
    const Bytes frame = compress_blob(serialize_arena_record(*draft.record, record_format));
    add_pack_entry(*draft.commit.mutable_record() = empty_pack,
                   make_blob_id(BlobKind::kRecord, draft.record->archival_count()), content.size(),
                   frame);
    content += frame;
  }
  draft.intent.set_digest(hash_bytes(content));
  draft.content = std::make_shared<const Bytes>(std::move(content));
}

void UploadJob::upload_pack() {
  const PackRegistry& registry = context_.state.get_table().get_pack_registry();
  const uint64_t upload_id = draft_->intent.upload_id();
  // A repetition writes the same bytes, so a delayed earlier attempt changes nothing.
  context_.blobs.get_pack_store().upload_pack(
      registry.get_object_key(origin_index_, arena_id_, upload_id), draft_->content,
      registry.get_intents().at(upload_id).digest(),
      guard_callback([this](const Result<void>& result) {
        if (result) {
          record_coverage("store.pack_uploaded");
          draft_->content = nullptr;
          read_next_blob();
          return;
        }
        retry_delay_ = std::clamp(2 * retry_delay_, kUploadRetryDelayMin, kUploadRetryDelayMax);
        retry_time_ = context_.node.environment.get_time() + retry_delay_;
      }));
}

void UploadJob::retry_upload() {
  if (context_.node.environment.get_time() >= retry_time_) {
    retry_time_ = kNever;
    upload_pack();
  }
}

void UploadJob::commit_packs(bool is_abandoned) {
  const Task finish = std::bind_front(on_finished_, !is_abandoned);
  if (draft_->commit.packs().empty() && !draft_->commit.has_record()) {
    finish();
    return;
  }
  pb::PackChange change;
  *change.mutable_commit() = std::move(draft_->commit);
  change.mutable_commit()->set_is_abandoned(is_abandoned);
  proposer_.propose_change(arena_id_, std::move(change), finish);
}

}  // namespace tickarena
