#pragma once

#include "app/monitoring/metric_writer.hpp"

namespace tickarena {

/// Starts counting the record_coverage() calls, on any thread of the process, that concern
/// operators.
void start_event_counting();

/// Adds every counted event, also those that have not occurred: increase() needs the zero.
void write_event_counts(MetricWriter& writer);

}  // namespace tickarena
