# Writes match_templates.hpp to the current binary directory.
file(GLOB template_files CONFIGURE_DEPENDS ${CMAKE_CURRENT_LIST_DIR}/matches/*.json)
set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${template_files})
foreach(template_file ${template_files})
  cmake_path(GET template_file STEM kind)
  file(READ ${template_file} document)
  string(APPEND match_templates "{\"${kind}\", R\"json(${document})json\"},")
endforeach()
configure_file(${CMAKE_CURRENT_LIST_DIR}/match_templates.hpp.in match_templates.hpp @ONLY)
