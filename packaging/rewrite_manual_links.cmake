# Run at installation. The package has only the manual and the changelog, in one directory, so links
# to other files of the source tree become plain text.
file(GLOB_RECURSE page_paths "$ENV{DESTDIR}${CMAKE_INSTALL_PREFIX}/share/doc/quorumfs/*.md")
foreach(page_path IN LISTS page_paths)
  file(READ ${page_path} text)
  string(REPLACE "](../CHANGELOG.md" "](CHANGELOG.md" text "${text}")
  string(REPLACE "](docs/" "](" text "${text}")
  string(REGEX REPLACE "\\[([^]]*)\\]\\((\\.\\./)*((journal|tests|include|src|tools|packaging)/[^)#]*)[^)]*\\)"
         "\\1 (`\\3` in the source)" text "${text}")
  file(WRITE ${page_path} "${text}")
endforeach()
