#include "roles/sequencer/administration/bulk_proposer.hpp"

#include "base/coverage.hpp"
#include "base/wire_fields.hpp"

namespace tickarena {

void BulkProposer::add_record(const pb::ControlRecord& record, Callback on_proposed) {
  Bytes bytes = record.SerializeAsString();
  const size_t size = bytes.size();
  waiting_records_.emplace(size, Record{std::move(bytes), std::move(on_proposed)});
  share_ = context_.node.bulk_share;
}

void BulkProposer::propose_records() {
  if (share_ == nullptr || is_entry_unapplied_) {
    return;
  }
  budget_bytes_ = std::min<int64_t>(budget_bytes_, 0) +
                  context_.node.options.bulk_bytes_per_tick / (share_.use_count() - 1);
  while (budget_bytes_ > 0) {
    if (!current_ && waiting_records_.empty()) {
      share_.reset();
      return;
    }
    if (!current_) {
      current_ = std::move(waiting_records_.extract(waiting_records_.begin()).mapped());
    }
    if (!propose_current_record()) {
      return;
    }
  }
}

bool BulkProposer::propose_current_record() {
  pb::SequencerEntry entry;
  context_.set_entry_header(entry);
  entry.set_deadline_ns(to_nanoseconds(context_.node.environment.get_time()));
  ByteView data = ByteView(current_->bytes).substr(current_->proposed_size);
  if (entry.format_version() >= 4) {
    // A small record may exceed the budget instead of being split.
    const size_t part_bytes_min = context_.node.options.bulk_bytes_per_tick / 16;
    data = data.substr(0, std::max<size_t>(budget_bytes_, part_bytes_min));
  }
  const bool is_last = current_->proposed_size + data.size() == current_->bytes.size();
  const bool is_whole = data.size() == current_->bytes.size();
  if (!is_whole) {
    record_coverage("sequencer.record_part");
    pb::RecordPart& part = *entry.add_records()->mutable_part();
    part.set_offset(current_->proposed_size);
    part.set_data(data.data(), data.size());
    part.set_is_last(is_last);
  }
  Bytes payload = entry.SerializeAsString();
  if (is_whole) {
    append_wire_field(payload, pb::SequencerEntry::kRecordsFieldNumber, data);
  }
  const Result<LogIndex> index =
      context_.node.log_host.propose(context_.partition_id, std::move(payload));
  if (index) {
    entry_index_ = *index;
    is_entry_unapplied_ = true;
    budget_bytes_ -= std::ssize(data);
    current_->proposed_size += data.size();
  }
  if (index ? is_last : current_->on_proposed != nullptr) {
    if (const Callback callback = std::exchange(current_, std::nullopt)->on_proposed) {
      callback(index.map([](LogIndex /*index*/) {}));
    }
  }
  return index.has_value();
}

void BulkProposer::fail_records(const Error& error) {
  if (current_) {
    waiting_records_.emplace(0, *std::exchange(current_, std::nullopt));
  }
  for (const auto& [size, record] : std::exchange(waiting_records_, {})) {
    if (record.on_proposed) {
      record.on_proposed(tl::unexpected(error));
    }
  }
}

}  // namespace tickarena
