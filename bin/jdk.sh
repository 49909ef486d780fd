# Sourced by the other scripts. Sets JAVA_HOME to a JDK of version 25 or newer, or stops.
find_jdk() {
  local on_path candidate
  on_path=$(command -v java) && on_path=$(dirname "$(dirname "$(readlink -f "$on_path")")")
  for candidate in "${JAVA_HOME:-}" "$on_path" ${RINGSTREAM_JDK_SEARCH-/usr/lib/jvm/* /opt/java/* \
    "${HOME:-}"/.sdkman/candidates/java/* /Library/Java/JavaVirtualMachines/*/Contents/Home}; do
    if grep -Eqs '^JAVA_VERSION="(2[5-9]|[3-9][0-9])' "$candidate/release"; then
      export JAVA_HOME=$candidate
      return
    fi
  done
  echo "Ringstream needs Java 25 or newer: install a JDK 25 and set JAVA_HOME to its folder." >&2
  exit 2
}
find_jdk
