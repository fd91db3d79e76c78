#include "history/records/engine_records.hpp"

#include "simulation/formats/engine_upgrade.hpp"

namespace tickarena {

void upgrade_engine(pb::ArenaRecord& arena, physics::EngineVersion version, pb::LoggedTick& tick) {
  if (version <= arena.properties().engine_version()) {
    return;
  }
  pb::EngineUpgrade& upgrade = *arena.add_engine_upgrades();
  upgrade.set_tick(tick.tick());
  upgrade.set_previous_version(arena.properties().engine_version());
  arena.mutable_properties()->set_engine_version(version);
  tick.add_commands()->set_data(world::encode_engine_upgrade(version));
}

physics::EngineVersion get_engine_version(const pb::ArenaDescription& arena, Tick tick) {
  for (const pb::EngineUpgrade& upgrade : arena.engine_upgrades()) {
    if (tick.value < upgrade.tick()) {
      return upgrade.previous_version();
    }
  }
  return arena.engine_version();
}

}  // namespace tickarena
