#pragma once

#include <functional>

#include "base/error.hpp"

namespace tickarena {

template <typename Value>
using ResultCallback = std::function<void(Result<Value>)>;

}  // namespace tickarena
