package io.seglog.metadata.register;

/**
 * Which limit may refuse a write, from the strictest to none. See docs/internals/rules/limits.md.
 */
public enum WorkClass {
  /** Adds a register. */
  GROW,

  /** Serves work that exists, and may use the reserve. */
  CONTINUE,

  /** Ends admitted work. No limit applies, so the caller must bound the total at admission. */
  FINISH
}
