#include "app/cli/node_summary.hpp"

#include <gtest/gtest.h>

namespace tickarena::cli {
namespace {

Json make_router(int id, const char* zone, const Json& changes = Json::object()) {
  Json node = {{"id", id},           {"zone", zone},         {"role", "router"},
               {"is_alive", true},   {"is_degraded", false}, {"busy_core_count", 0.1},
               {"replica_count", 0}, {"viewer_count", 10}};
  node.update(changes);
  return node;
}

TEST(NodeSummary, GroupsByZoneAndRoleAndOmitsTheLoadOfDeadNodes) {
  const Json nodes = {make_router(1, "b"),
                      make_router(2, "a"),
                      make_router(3, "a", {{"is_alive", false}}),
                      make_router(4, "a", {{"is_draining", true}}),
                      make_router(5, "a", {{"is_degraded", true}}),
                      make_router(6, "a", {{"role", "simulator"}, {"replica_count", 7}})};
  const Json rows = summarize_nodes(nodes);
  ASSERT_EQ(rows.size(), 3);
  EXPECT_EQ(rows[0].dump(),
            R"({"zone":"a","role":"router","node_count":4,"alive_count":3,"in_service_count":1,)"
            R"("busy_core_count":0.3,"replica_count":0,"viewer_count":30})");
  EXPECT_EQ(rows[1].at("replica_count"), 7);
  EXPECT_EQ(rows[2].at("zone"), "b");
  EXPECT_EQ(select_impaired_nodes(nodes), Json({nodes[2], nodes[3], nodes[4]}));
}

}  // namespace
}  // namespace tickarena::cli
