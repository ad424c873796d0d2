package io.seglog.security.policy;

/** One permission on the resource with {@code name}, or on all whose names start with it. */
public record Grant(Permission permission, ResourceKind kind, String name, boolean isPrefix) {
  public boolean allowsAccess(
      Permission requested, ResourceKind resourceKind, String resourceName) {
    return kind == resourceKind
        && (permission == requested || requested == Permission.DESCRIBE)
        && (isPrefix ? resourceName.startsWith(name) : resourceName.equals(name));
  }
}
