#pragma once

#include <boost/smart_ptr/intrusive_ptr.hpp>
#include <boost/smart_ptr/intrusive_ref_counter.hpp>
#include <optional>

#include "base/time.hpp"
#include "simulation/view/frame_header.hpp"

namespace tickarena {

class VerifiedFrame;
using SharedFrame = boost::intrusive_ptr<const VerifiedFrame>;

/// A frame that two counted replicas produced identically. Immutable, and shared by all threads.
/// Its message follows it in the same allocation.
class VerifiedFrame : public boost::intrusive_ref_counter<VerifiedFrame> {
 public:
  VerifiedFrame(const VerifiedFrame&) = delete;
  VerifiedFrame& operator=(const VerifiedFrame&) = delete;

  [[nodiscard]] const view::FrameHeader& get_header() const { return header_; }
  [[nodiscard]] Tick get_tick() const { return header_.tick; }
  [[nodiscard]] std::optional<Instant> get_closed_at() const {
    return has_closed_at_ ? std::optional(closed_at_) : std::nullopt;
  }
  [[nodiscard]] Instant get_verified_at() const { return verified_at_; }
  [[nodiscard]] std::optional<uint64_t> get_previous_state_hash() const {
    return has_previous_state_hash_ ? std::optional(previous_state_hash_) : std::nullopt;
  }
  /// Returns true if the tick may have closed more than `age` before `now`.
  [[nodiscard]] bool is_older_than(Duration age, Instant now) const {
    return !has_closed_at_ || closed_at_ + age < now;
  }
  /// The complete WebSocket frame that every viewer receives.
  [[nodiscard]] ByteView get_message() const {
    return {reinterpret_cast<const char*>(this + 1), message_size_};
  }
  /// The input of view::View::apply_frame().
  [[nodiscard]] ByteView get_payload() const { return get_message().substr(payload_offset_); }

  // NOLINTNEXTLINE(misc-new-delete-overloads,cert-dcl54-cpp): create() allocates.
  static void operator delete(void* memory) { ::operator delete(memory); }

 private:
  friend class FrameVerifier;

  VerifiedFrame() = default;
  static SharedFrame create(const view::FrameHeader& header, ByteView payload,
                            std::optional<Instant> closed_at, Instant verified_at,
                            std::optional<uint64_t> previous_state_hash);

  uint32_t message_size_ = 0;
  view::FrameHeader header_;
  Instant closed_at_;
  Instant verified_at_;
  uint64_t previous_state_hash_ = 0;
  uint8_t payload_offset_ = 0;
  bool has_closed_at_ = false;
  bool has_previous_state_hash_ = false;
};

}  // namespace tickarena
