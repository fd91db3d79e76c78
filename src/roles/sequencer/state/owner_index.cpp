#include "roles/sequencer/state/owner_index.hpp"

#include <algorithm>
#include <tuple>

#include "base/assert.hpp"
#include "base/wire_fields.hpp"
#include "proto/partition.pb.h"

namespace tickarena {
namespace {

/// A larger page is split in halves.
constexpr int kPageEntryCountMax = 32;

std::optional<pb::OwnerEntryList> parse_owner_page(ByteView bytes) {
  pb::OwnerEntryList page;
  if (!page.ParseFromArray(bytes.data(), static_cast<int>(bytes.size())) ||
      page.entries().empty()) {
    return std::nullopt;
  }
  for (int index = 1; index < page.entries_size(); ++index) {
    if (!page.entries(index).has_owner()) {
      page.mutable_entries(index)->set_owner(page.entries(index - 1).owner());
    }
  }
  return page;
}

pb::OwnerEntryList decode_owner_page(const Bytes& field) {
  ByteReader reader(field);
  TICKARENA_ASSERT(reader.read_varint() ==
                   make_wire_tag(pb::SequencerSnapshot::kOwnerPagesFieldNumber));
  return parse_owner_page(reader.read_sized_bytes()).value();
}

/// `entry` must have the slot of `key`.
std::strong_ordering compare_entry(const pb::OwnerEntry& entry, const OwnerIndex::Key& key) {
  return std::tuple(std::string_view(entry.owner()), entry.key_hash(), entry.arena_id()) <=>
         std::tuple(std::string_view(key.owner), key.key_hash, key.arena_id);
}

}  // namespace

OwnerIndex::Key OwnerIndex::get_key(const pb::OwnerEntry& entry) {
  return {get_owner_slot(entry.owner()), entry.owner(), entry.key_hash(), entry.arena_id()};
}

std::optional<OwnerIndex> OwnerIndex::load(
    const google::protobuf::RepeatedPtrField<std::string>& pages) {
  OwnerIndex index;
  for (const std::string& bytes : pages) {
    std::optional<pb::OwnerEntryList> page = parse_owner_page(bytes);
    if (!page) {
      return std::nullopt;
    }
    index.insert_page(std::move(*page));
  }
  return index;
}

OwnerIndex::Pages::const_iterator OwnerIndex::find_page(const Key& key) const {
  const auto next = pages_.upper_bound(key);
  return next != pages_.begin() && std::prev(next)->first.slot == key.slot ? std::prev(next) : next;
}

pb::OwnerEntryList OwnerIndex::extract_page(const Key& key) {
  const auto position = find_page(key);
  if (position == pages_.end() || position->first.slot != key.slot) {
    return {};
  }
  pb::OwnerEntryList page = decode_owner_page(*pages_.extract(position).mapped().encoded);
  auto& entries = *page.mutable_entries();
  const auto entry = std::find_if(entries.begin(), entries.end(), [&](const pb::OwnerEntry& other) {
    return std::is_eq(compare_entry(other, key));
  });
  if (entry != entries.end()) {
    entries.erase(entry);
  }
  return page;
}

void OwnerIndex::insert_page(pb::OwnerEntryList page) {
  if (page.entries().empty()) {
    return;
  }
  for (int index = page.entries_size() - 1; index > 0; --index) {
    if (page.entries(index).owner() == page.entries(index - 1).owner()) {
      page.mutable_entries(index)->clear_owner();
    }
  }
  Bytes field;
  append_wire_field(field, pb::SequencerSnapshot::kOwnerPagesFieldNumber, page.SerializeAsString());
  pages_[get_key(page.entries(0))] = {
      std::make_shared<const Bytes>(field),
      std::ranges::any_of(page.entries(), &pb::OwnerEntry::keeps_running)};
}

void OwnerIndex::put_entry(const pb::OwnerEntry& entry) {
  const Key key = get_key(entry);
  pb::OwnerEntryList page = extract_page(key);
  auto& entries = *page.mutable_entries();
  *entries.Add() = entry;
  for (int index = entries.size() - 1;
       index > 0 && std::is_gt(compare_entry(entries[index - 1], key)); --index) {
    entries.SwapElements(index - 1, index);
  }
  if (entries.size() > kPageEntryCountMax) {
    const auto middle = entries.begin() + entries.size() / 2;
    pb::OwnerEntryList upper_page;
    upper_page.mutable_entries()->Assign(middle, entries.end());
    entries.erase(middle, entries.end());
    insert_page(std::move(upper_page));
  }
  insert_page(std::move(page));
}

void OwnerIndex::erase_entry(const Key& key) {
  insert_page(extract_page(key));
}

void OwnerIndex::retain_slots(const pb::HomeRange& range) {
  std::erase_if(pages_, [&](const auto& page) { return !contains_slot(range, page.first.slot); });
}

std::optional<pb::OwnerEntry> OwnerIndex::find_entry(const Key& key) const {
  if (const auto position = find_page(key); position != pages_.end()) {
    const pb::OwnerEntryList page = decode_owner_page(*position->second.encoded);
    for (const pb::OwnerEntry& entry : page.entries()) {
      if (std::is_eq(compare_entry(entry, key))) {
        return entry;
      }
    }
  }
  return std::nullopt;
}

pb::OwnerEntryList OwnerIndex::select_entries(const pb::OwnerQuery& query,
                                              int entry_count_max) const {
  pb::OwnerEntryList selection;
  const auto add_range = [&](uint64_t first_hash, uint64_t last_hash) {
    const Key first{get_owner_slot(query.owner()), query.owner(), first_hash, 0};
    const Key last{first.slot, first.owner, last_hash, UINT64_MAX};
    for (auto position = find_page(first);
         position != pages_.end() && position->first <= last && !selection.has_more(); ++position) {
      if (query.requires_keeps_running() && !position->second.has_running_entry) {
        continue;
      }
      pb::OwnerEntryList page = decode_owner_page(*position->second.encoded);
      for (pb::OwnerEntry& entry : *page.mutable_entries()) {
        if (std::is_lt(compare_entry(entry, first)) || std::is_gt(compare_entry(entry, last)) ||
            (query.requires_keeps_running() && !entry.keeps_running())) {
          continue;
        }
        if (selection.entries_size() == entry_count_max) {
          selection.set_has_more(true);
          break;
        }
        *selection.add_entries() = std::move(entry);
      }
    }
  };
  if (query.key_hashes().empty()) {
    add_range(0, UINT64_MAX);
  }
  for (const uint64_t key_hash : query.key_hashes()) {
    add_range(key_hash, key_hash);
  }
  return selection;
}

pb::OwnerEntryList OwnerIndex::get_next_page(const Key& key) const {
  if (pages_.empty()) {
    return {};
  }
  const auto next = pages_.upper_bound(key);
  return decode_owner_page(*(next == pages_.end() ? pages_.begin() : next)->second.encoded);
}

void OwnerIndex::share_pages(std::vector<std::shared_ptr<const Bytes>>& pieces) const {
  for (const auto& [key, page] : pages_) {
    pieces.push_back(page.encoded);
  }
}

}  // namespace tickarena
