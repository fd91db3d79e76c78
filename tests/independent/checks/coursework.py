"""Checks of stored programs."""

# The statuses that promise that a save changed nothing.
REFUSED_STATUSES = 409, 429, 503
KEPT_VERSION_COUNT = 32


def list_confirmed_requests(record):
    return [request for request in record.program_requests if request.status == 200]


def check_program_versions_are_unique(record):
    """A save never replaces text that its sender has not seen, and a refused one is never read."""
    sources = dict(record.program_versions)
    for request in list_confirmed_requests(record):
        if sources.setdefault(request.version, request.source) != request.source:
            yield f"{request} differs from source={sources[request.version]!r}"
        if request.is_save and request.version != request.base_version + 1:
            yield f"{request} replaced a version that it did not name"
    for request in record.program_requests:
        if request.status in REFUSED_STATUSES and request.source in sources.values():
            yield f"{request} was stored"


def check_program_reads_are_current(record):
    requests = list_confirmed_requests(record)
    for request in requests:
        for earlier in requests:
            if earlier.answered_at < request.sent_at and earlier.version > request.version:
                yield f"{request} follows {earlier}"


def check_programs_persist(record):
    exports = [(record.program_versions, float("inf"))]
    if record.restore:
        exports += [(record.restore.program_versions, record.restore.backup_started_at)]
    for versions, started_at in exports:
        for request in list_confirmed_requests(record):
            is_kept = request.version > max(versions) - KEPT_VERSION_COUNT
            if request.answered_at < started_at and is_kept:
                if versions.get(request.version) != request.source:
                    yield f"{request} is missing from the export after time={started_at}"
