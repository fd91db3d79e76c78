#pragma once

namespace tickarena {

/// Makes the allocator retain enough freed memory for the next copy of a FrameProducer, whose time
/// is otherwise mostly page faults. Affects the whole process; call it before starting threads.
void configure_heap_retention();

}  // namespace tickarena
