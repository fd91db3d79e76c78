#pragma once

#include <string>
#include <vector>

#include "base/file_descriptor.hpp"

namespace tickarena {

// A channel is a Unix socket on which a PortAcceptor passes connections to one event loop. Its
// address is abstract, so it leaves no file behind, and both ends must belong to the same user.
// No call blocks.

/// Returns a closed descriptor if another socket has `key`.
[[nodiscard]] FileDescriptor listen_for_channels(const std::string& key);
/// Returns a closed descriptor if no channel of this user is pending.
[[nodiscard]] FileDescriptor accept_channel(int listener);
/// Sends `server_names` as the first message, each followed by a line feed. Returns a closed
/// descriptor if no process of this user listens on `key`.
[[nodiscard]] FileDescriptor open_channel(const std::string& key,
                                          const std::vector<std::string>& server_names);

/// Returns false if the channel is full or closed.
[[nodiscard]] bool send_descriptor(int channel, int descriptor);
/// Returns as accept(2) does. The error EPIPE means that the acceptor has ended.
[[nodiscard]] int receive_descriptor(int channel);

}  // namespace tickarena
