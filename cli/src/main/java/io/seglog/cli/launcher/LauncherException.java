package io.seglog.cli.launcher;

/** A failure of the launcher, with a message for the user. */
public final class LauncherException extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final boolean timeout;

  LauncherException(String message) {
    this(message, false);
  }

  LauncherException(String message, Throwable cause) {
    super(message + ": " + cause, cause);
    timeout = false;
  }

  private LauncherException(String message, boolean timeout) {
    super(message);
    this.timeout = timeout;
  }

  static LauncherException createTimeout(String message) {
    return new LauncherException(message, true);
  }

  public boolean isTimeout() {
    return timeout;
  }
}
