package io.seglog.security;

import java.util.function.BooleanSupplier;

/**
 * A successful authentication.
 *
 * @param validity whether the current files still accept the credential
 */
public record Login(String principalName, BooleanSupplier validity) {}
