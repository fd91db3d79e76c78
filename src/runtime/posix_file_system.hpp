#pragma once

#include <memory>
#include <string>

#include "base/file_system.hpp"

namespace tickarena {

/// Opens `data_directory`, creating it if needed, and locks it until the result is destroyed or
/// the process ends. Fails with kUnavailable if it is already locked.
[[nodiscard]] Result<std::unique_ptr<FileSystem>> open_data_directory(
    const std::string& data_directory);

}  // namespace tickarena
