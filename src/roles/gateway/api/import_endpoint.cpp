#include "roles/gateway/api/import_endpoint.hpp"

#include "cluster/resource_limits.hpp"
#include "roles/gateway/api/api_requests.hpp"
#include "roles/gateway/api/api_responses.hpp"
#include "roles/gateway/jobs/import_job.hpp"

namespace tickarena {
namespace {

/// A response of JSON lines: the progress, then the body of the ordinary response. If there is no
/// progress, it is the ordinary response. The job's timeout bounds the unsent lines.
class ProgressResponse : public std::enable_shared_from_this<ProgressResponse> {
 public:
  explicit ProgressResponse(CallPointer call) : call_(std::move(call)) {}

  void send_progress(double fraction) {
    Bytes line = fmt::format("{{\"progress\":{:.4f}}}\n", fraction);
    if (std::exchange(is_started_, true)) {
      send_line(line);
      return;
    }
    HttpResponse response = api::make_binary_response("application/x-ndjson", std::move(line));
    response.read_body = [this, self = shared_from_this()](ResultCallback<Bytes> callback) {
      on_line_ = std::move(callback);
      send_line({});
    };
    call_->respond(std::move(response));
  }

  void send_result(HttpResponse response) {
    is_finished_ = true;
    is_started_ ? send_line(response.body) : call_->respond(std::move(response));
  }

 private:
  void send_line(ByteView line) {
    unsent_lines_ += line;
    if (on_line_ && (is_finished_ || !unsent_lines_.empty())) {
      std::exchange(on_line_, {})(std::exchange(unsent_lines_, {}));
    }
  }

  CallPointer call_;
  ResultCallback<Bytes> on_line_;
  Bytes unsent_lines_;
  bool is_started_ = false;
  bool is_finished_ = false;
};

}  // namespace

Result<void> ImportEndpoint::import_experiment(const CallPointer& call) {
  const Result<bool> sends_progress = api::parse_query_flag(call->request, "progress");
  TICKARENA_RETURN_IF_ERROR(sends_progress);
  if (!call->request.read_body) {
    return make_error(ErrorCode::kMalformed, "the body is empty; it must be an experiment file");
  }
  TICKARENA_RETURN_IF_ERROR(check_memory_capacity(cluster_.get_map()));
  Result<UsageLease> lease = limiter_.acquire(call->claims);
  TICKARENA_RETURN_IF_ERROR(lease);
  const auto response = std::make_shared<ProgressResponse>(call);
  ImportJob::Request request{.owner = call->claims.subject,
                             .read_file = call->request.read_body,
                             .lease = std::move(*lease),
                             .engine_version_max = cluster_.get_formats().engine_version};
  request.check_credential = [this, credential = make_credential(call->claims)] {
    return authority_.check_credential(credential);
  };
  request.create_arena = [this, caller = call->claims](
                             const pb::ArenaRecord& record,
                             const ResultCallback<pb::ArenaDescription>& callback) {
    const Result<void> validation = api::validate_name(record.properties().name());
    validation ? creator_.begin_import(caller, record, callback)
               : callback(tl::unexpected(validation.error()));
  };
  request.on_progress = [response, sends_progress = *sends_progress](double fraction) {
    if (sends_progress) {
      response->send_progress(fraction);
    }
  };
  request.on_finished = [response](const auto& arena, const pb::Experiment& experiment) {
    response->send_result(arena ? api::make_experiment_response(201, *arena, experiment)
                                : make_error_response(api::blame_request(arena.error())));
  };
  std::make_shared<ImportJob>(environment_, requester_, std::move(request))->start();
  return {};
}

}  // namespace tickarena
