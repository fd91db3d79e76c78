#include "gateway_fixture.hpp"

#include "cluster/auth/key_records.hpp"

namespace tickarena {
namespace {

constexpr NodeId kSequencerId{1};
constexpr NodeId kGatewayId{2};

pb::NodeDescription describe_node(uint32_t node_id, pb::NodeRole role,
                                  const std::string& client_url = {}) {
  pb::NodeDescription description;
  description.set_node_id(node_id);
  description.set_role(role);
  description.set_client_url(client_url);
  return description;
}

std::vector<ControllerAddress> get_controllers() {
  return {{kSequencerId, "sequencer:1"}};
}

pb::SessionResponseBatch serve_session_requests(const pb::SessionRequestBatch& requests) {
  pb::SessionResponseBatch responses;
  for (const pb::OpenSession& open : requests.opens()) {
    pb::SessionOpened& opened = *responses.add_opened();
    opened.set_handle(open.handle());
    opened.set_participant_id(7);
    opened.set_needs_silence_changes(!open.is_teacher());
    if (open.first_unresolved_sequence() != 0) {
      opened.add_saved_commands()->set_sequence(open.first_unresolved_sequence());
    }
  }
  for (const pb::SubmitCommand& command : requests.commands()) {
    pb::CommandOutcome& outcome = *responses.add_outcomes();
    outcome.set_handle(command.handle());
    outcome.set_sequence(command.sequence());
    outcome.set_tick(100 + command.sequence());
    if (command.target_tick() != 0) {
      outcome.set_error_code(static_cast<uint32_t>(ErrorCode::kTickClosed));
    }
  }
  return responses;
}

}  // namespace

ScriptedSequencer::ScriptedSequencer(Environment& environment)
    : network_(environment, kSequencerId, "test"),
      cluster_(environment, network_, describe_node(kSequencerId.value, pb::NODE_ROLE_SEQUENCER),
               get_controllers()) {
  EXPECT_TRUE(network_.listen("sequencer:1"));
  network_.add_handler(Channel::kArena, *this);
  network_.add_handler(Channel::kSession, *this);
  network_.add_handler(Channel::kController, *this);
  for (const PartitionId partition_id : {kFirstPartition, kSecondPartition}) {
    id_allocators_.emplace(partition_id, partition_id).first->second.allocate_id();
  }
  add_arena(kArena, "Period 1", "ada");
  add_arena(kOtherArena, "Period 2", "bob");
}

void ScriptedSequencer::publish_map() {
  pb::ClusterMap map;
  map.set_term(1);
  map.set_sequence(++map_sequence_);
  map.set_cluster_version(cluster_version);
  for (const std::string& subject : revoked_subjects) {
    if (const auto record = parse_key_record(subject, 1)) {
      *map.mutable_keys()->add_entries() = *record;
    } else {
      map.add_revocations()->set_subject(subject);
    }
  }
  for (const pb::NodeDescription& description :
       {cluster_.get_description(),
        describe_node(kGatewayId.value, pb::NODE_ROLE_GATEWAY, "http://gateway:80"),
        describe_node(3, pb::NODE_ROLE_GATEWAY, "https://other:443"),
        describe_node(4, pb::NODE_ROLE_ROUTER, "ws://router:80"),
        describe_node(5, pb::NODE_ROLE_SIMULATOR), describe_node(6, pb::NODE_ROLE_SIMULATOR)}) {
    pb::NodeEntry& node = *map.add_nodes();
    *node.mutable_description() = description;
    node.set_is_alive(true);
    *node.mutable_load() = load;
  }
  (*map.add_partitions() = first_partition).set_partition_id(kFirstPartition.value);
  if (has_second_partition) {
    map.add_partitions()->set_partition_id(kSecondPartition.value);
  }
  cluster_.publish_map(map);
}

void ScriptedSequencer::set_leadership(bool is_leader) {
  term_ = is_leader ? term_.next() : term_;
  cluster_.announce_leadership(kControllerPartitionId, term_, is_leader);
  cluster_.announce_leadership(kFirstPartition, term_, is_leader);
  cluster_.announce_leadership(kSecondPartition, term_, is_leader);
}

void ScriptedSequencer::close_session(uint64_t handle, ErrorCode code) {
  pb::SessionResponseBatch responses;
  pb::SessionClosed& closed = *responses.add_closed();
  closed.set_handle(handle);
  closed.set_error_code(static_cast<uint32_t>(code));
  network_.send(kGatewayId, Channel::kSession, responses);
}

void ScriptedSequencer::on_peer_message(NodeId node_id, Channel channel, ByteView message) {
  if (channel == Channel::kController) {
    pb::ControllerMessage request;
    ASSERT_TRUE(request.ParseFromString(Bytes(message)));
    if (request.has_partition_query() && is_controller_answering && is_answering) {
      pb::ClusterMessage response;
      response.mutable_node_response()->set_request_id(request.partition_query().request_id());
      response.mutable_node_response()->set_error_code(static_cast<uint32_t>(ErrorCode::kNotFound));
      network_.send(node_id, Channel::kCluster, response);
    }
    return;
  }
  if (channel == Channel::kArena) {
    ASSERT_TRUE(arena_requests.emplace_back().ParseFromString(Bytes(message)));
    if (const pb::ArenaRequest& request = arena_requests.back();
        request.has_directory_change() || request.has_owner_query() || request.has_describe()) {
      network_.send(node_id, channel, serve_directory_request(request));
      arena_requests.pop_back();
    } else if (is_answering) {
      network_.send(node_id, channel, serve_arena_request(arena_requests.back()));
    }
    return;
  }
  pb::SessionRequestBatch requests;
  ASSERT_TRUE(requests.ParseFromString(Bytes(message)));
  session_requests.MergeFrom(requests);
  if (is_answering) {
    network_.send(node_id, channel, serve_session_requests(requests));
  }
}

pb::ArenaResponse ScriptedSequencer::serve_directory_request(pb::ArenaRequest request) {
  ArenaIdAllocator& id_allocator = id_allocators_.at({request.partition_id()});
  pb::DirectoryChange scan;
  for (const auto& [arena_id, arena] : arenas) {
    *scan.mutable_scanned_entries()->add_entries() = make_owner_entry(arena);
  }
  EXPECT_TRUE(directory_.apply_change(scan, id_allocator));
  scan.set_completes_index(true);
  EXPECT_TRUE(directory_.apply_change(scan, id_allocator));

  pb::ArenaResponse response;
  response.set_request_id(request.request_id());
  if (is_second_home_rebuilding && request.partition_id() == kSecondPartition.value &&
      (request.has_owner_query() || request.directory_change().has_reservation())) {
    response.set_error_code(static_cast<uint32_t>(ErrorCode::kUnavailable));
  } else if (request.has_owner_query()) {
    *response.mutable_entry_list() =
        directory_.get_index().select_entries(request.owner_query(), 1000);
    response.mutable_entry_list()->set_home_partition_id(request.partition_id());
  } else if (request.has_directory_change()) {
    pb::DirectoryChange& change = *request.mutable_directory_change();
    if (change.has_issued_ticket()) {
      change.mutable_issued_ticket()->set_ticket_id(request.request_id());
    }
    *response.mutable_directory_result() = directory_.apply_change(change, id_allocator).value();
    if (change.has_issued_ticket() && fenced_ticket_count > 0) {
      --fenced_ticket_count;
      change.mutable_fenced_tickets()->add_ids(request.request_id());
      EXPECT_TRUE(directory_.apply_change(change, id_allocator));
    }
  }
  for (const uint64_t arena_id : request.describe().arena_ids()) {
    if (arenas.contains({arena_id})) {
      *response.mutable_report()->add_arenas() = arenas.at({arena_id});
    }
    for (const auto& [ticket_id, ticket] : directory_.get_tickets()) {
      if (ticket.arena_id() == arena_id && ticket.result_id() == 0) {
        *response.mutable_report()->add_open_tickets() = ticket;
      }
    }
  }
  return response;
}

pb::ArenaResponse ScriptedSequencer::serve_arena_request(const pb::ArenaRequest& request) {
  if (answer_request) {
    return answer_request(request);
  }
  const PartitionId partition_id{request.partition_id()};
  pb::ArenaResponse response;
  response.set_request_id(request.request_id());
  if (is_overloaded) {
    response.set_error_code(static_cast<uint32_t>(ErrorCode::kOverloaded));
  } else if (const Result<pb::Ticket> ticket = directory_.find_ticket(request.ticket_id());
             request.ticket_id() != 0 && !ticket) {
    response.set_error_code(static_cast<uint32_t>(ticket.error().code));
    response.set_error_message(ticket.error().message);
  } else if (request.has_save_experiment()) {
    *response.mutable_experiment() = request.save_experiment().experiment();
  } else if (request.has_create()) {
    const ArenaId arena_id{directory_.find_ticket(request.ticket_id()).value().arena_id()};
    directory_.use_ticket(request.ticket_id(), arena_id.value);
    pb::ArenaDescription& arena =
        add_arena(arena_id, request.create().name(), request.create().owner());
    arena.set_idempotency_key(request.create().idempotency_key());
    *response.mutable_arena() = arena;
  } else if (request.has_list()) {
    const pb::ListArenasRequest& list = request.list();
    for (const auto& [arena_id, arena] : arenas) {
      if (get_partition_id(arena_id) == partition_id && arena_id.value > list.after_arena_id() &&
          (list.owner().empty() || list.owner() == arena.owner())) {
        *response.mutable_list()->add_arenas() = arena;
      }
    }
  } else if (request.has_change_access()) {
    response.mutable_access()->mutable_link()->set_link_id(1);
  } else if (request.has_deletion()) {
    arenas.erase(ArenaId{request.deletion().arena_id()});
  } else if (request.has_export_history()) {
    response.set_history(fmt::format("page from {}", request.export_history().first_tick()));
  } else if (const auto arena = arenas.find(ArenaId{request.inspect().arena_id()});
             arena != arenas.end()) {
    *response.mutable_arena() = arena->second;
  } else {
    response.set_error_code(static_cast<uint32_t>(ErrorCode::kNotFound));
  }
  return response;
}

pb::ArenaDescription& ScriptedSequencer::add_arena(ArenaId arena_id, const std::string& name,
                                                   const std::string& owner) {
  pb::ArenaDescription& arena = arenas[arena_id];
  arena.set_arena_id(arena_id.value);
  arena.set_name(name);
  arena.set_owner(owner);
  arena.set_state(pb::ARENA_STATE_HIBERNATED);
  return arena;
}

GatewayFixture::GatewayFixture() {
  Environment& environment = gateway_machine.start_process();
  auto& network = gateway_machine.emplace<PeerNetwork>(environment, kGatewayId, "test");
  auto& cluster = gateway_machine.emplace<ClusterClient>(
      environment, network,
      describe_node(kGatewayId.value, pb::NODE_ROLE_GATEWAY, "http://gateway:80"),
      get_controllers());
  const GatewayOptions options{
      .listen_address = "gateway:80",
      .static_files = {{"/index.html", "<html>"}, {"/client.wasm", "wasm"}}};
  EXPECT_TRUE(
      gateway_machine.emplace<Gateway>(environment, network, cluster, authority, options).listen());
  sequencer.publish_map();
  sequencer.set_leadership(true);
  simulation.run_for(100ms);
}

std::string GatewayFixture::sign_token(Role role, std::optional<ArenaId> arena_id,
                                       const std::string& subject,
                                       std::chrono::seconds time_to_live) {
  return authority
      .sign_token({role, arena_id, subject, client_environment.get_wall_time() + time_to_live})
      .value();
}

ApiResponse GatewayFixture::send_request(const HttpRequest& request) {
  std::optional<HttpResponse> response;
  http_client.send_request("http://gateway", request, 20s,
                           [&](const Result<HttpResponse>& result) { response = result.value(); });
  EXPECT_TRUE(simulation.run_until([&] { return response.has_value(); }, 30s));
  return {response.value().status, nlohmann::json::parse(response->body, nullptr, false),
          *response};
}

ApiResponse GatewayFixture::call_api(const std::string& token, const std::string& method,
                                     const std::string& target, const Bytes& body) {
  return send_request({method, target, {{"Authorization", "Bearer " + token}}, body});
}

}  // namespace tickarena
