package io.seglog.membership;

import io.seglog.membership.MemberView.Scope;
import io.seglog.protocol.message.Liveness;
import java.util.List;
import java.util.function.Predicate;

/** The views that several modules use. Lists are immutable and in broker id order. */
public final class MemberViews {
  /** The members that are not dead, including the suspected ones. */
  public static final MemberView<List<Member>> LIVE =
      filterMembers(Scope.CONFIRMED_STATUS, member -> !member.isDead());

  /** The members that are not dead, or may return. */
  public static final MemberView<List<Member>> CURRENT =
      new MemberView<>(
          Scope.CONFIRMED_STATUS,
          membership ->
              membership.listMembers().stream()
                  .filter(member -> !member.isDead() || !membership.isLost(member.identity()))
                  .toList());

  /** The members that are neither dead nor suspected. */
  public static final MemberView<List<Member>> UNSUSPECTED =
      filterMembers(Scope.LIVENESS, member -> member.liveness() == Liveness.ALIVE);

  public static final MemberView<List<Member>> ACCEPTING_LOAD =
      filterMembers(Scope.LIVENESS, Member::acceptsLoad);

  private MemberViews() {}

  private static MemberView<List<Member>> filterMembers(Scope scope, Predicate<Member> filter) {
    return new MemberView<>(
        scope, membership -> membership.listMembers().stream().filter(filter).toList());
  }
}
