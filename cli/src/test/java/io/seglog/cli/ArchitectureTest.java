package io.seglog.cli;

import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.classes;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.fields;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.base.DescribedPredicate;
import com.tngtech.archunit.core.domain.JavaAccess;
import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.FieldSource;

/**
 * Checks the module order of docs/internals/architecture.md, and the determinism that the simulator
 * needs. It is in {@code cli}, the first module of the build that depends on all shipped ones.
 */
class ArchitectureTest {
  static final List<String> MODULES =
      List.of(
          "protocol",
          "runtime",
          "client",
          "storage",
          "membership",
          "raft",
          "metadata",
          "security",
          "replication",
          "groups",
          "transactions",
          "kafka",
          "server",
          "loadgen",
          "cli");

  private static final JavaClasses CLASSES =
      new ClassFileImporter()
          .withImportOption(ImportOption.Predefined.DO_NOT_INCLUDE_TESTS)
          .importPackages("io.seglog");

  /** The process entry point, the HTTP server, and the parts of the client that block a caller. */
  private static final Set<String> CLASSES_OUTSIDE_SIMULATION =
      Set.of("BrokerMain", "HttpListener", "ClientLoop", "BufferBudget", "SeglogException");

  private static final Pattern NONDETERMINISTIC_MEMBER =
      Pattern.compile(
          String.join(
              "|",
              "java\\.lang\\.System\\.(nanoTime|currentTimeMillis|identityHashCode)\\(.*",
              "java\\.time\\.\\w+\\.(now|system\\w*)\\(.*",
              "java\\.util\\.(Date|Random|SplittableRandom)\\.<init>\\(\\)",
              "java\\.lang\\.Math\\.random\\(\\)",
              "java\\.util\\.UUID\\.randomUUID\\(\\)",
              "java\\.util\\.Collections\\.shuffle\\(java\\.util\\.List\\)",
              "java\\.security\\.SecureRandom\\..*",
              "java\\.lang\\.Thread\\..*",
              "java\\.util\\.Timer\\..*",
              "java\\.util\\.concurrent\\.(ThreadLocalRandom|Executors|ForkJoinPool|\\w*ThreadPoolExecutor)\\..*",
              "java\\.util\\.concurrent\\.CompletableFuture\\.\\w+Async\\(.*",
              "java\\..*\\.parallel(Stream)?\\(\\)",
              "io\\.seglog\\.runtime\\.system\\..*"));

  private static final DescribedPredicate<JavaAccess<?>> NONDETERMINISTIC_ACCESS =
      DescribedPredicate.describe(
          "is a system clock, unseeded randomness or a thread",
          access -> NONDETERMINISTIC_MEMBER.matcher(access.getTarget().getFullName()).matches());

  private static final DescribedPredicate<JavaClass> SIMULATED_CODE =
      DescribedPredicate.describe("run in the simulator", ArchitectureTest::isSimulated);

  @ParameterizedTest
  @FieldSource("MODULES")
  void dependsOnlyOnEarlierModules(String module) {
    List<String> allowedModules = MODULES.subList(0, MODULES.indexOf(module) + 1);
    classes()
        .that()
        .resideInAPackage("io.seglog." + module + "..")
        .should()
        .onlyDependOnClassesThat(
            DescribedPredicate.describe(
                "are in a library or in " + allowedModules,
                target ->
                    !target.getPackageName().startsWith("io.seglog.")
                        || allowedModules.contains(getModule(target))))
        .check(CLASSES);
  }

  @Test
  void raftAndShardStateUseNoRuntimeService() {
    noClasses()
        .that()
        .resideInAnyPackage("io.seglog.raft..", "io.seglog.metadata.state..")
        .should()
        .dependOnClassesThat()
        .resideInAPackage("io.seglog.runtime..")
        .check(CLASSES);
  }

  @Test
  void onlyClientProfileKnowsClientLibraries() {
    classes()
        .that()
        .haveSimpleName("ClientLibrary")
        .should()
        .onlyHaveDependentClassesThat()
        .haveNameMatching(".*\\.Client(Library|Profile)(\\$.*)?")
        .check(CLASSES);
  }

  @Test
  void simulatedCodeUsesNoSystemClockRandomnessOrThread() {
    noClasses()
        .that(SIMULATED_CODE)
        .should()
        .accessTargetWhere(NONDETERMINISTIC_ACCESS)
        .check(CLASSES);
  }

  @Test
  void simulatedCodeHasNoAssignableStaticField() {
    fields()
        .that()
        .areStatic()
        .and()
        .areDeclaredInClassesThat(SIMULATED_CODE)
        .and()
        .areDeclaredInClassesThat()
        .resideOutsideOfPackage("io.seglog.protocol.message")
        .should()
        .beFinal()
        .check(CLASSES);
  }

  @Test
  void determinismRuleDetectsTheSystemClock() {
    assertThat(CLASSES.get("io.seglog.runtime.system.SystemClock").getAccessesFromSelf())
        .anyMatch(NONDETERMINISTIC_ACCESS);
  }

  /** Security is excluded because nonces and certificates need real randomness and time. */
  private static boolean isSimulated(JavaClass type) {
    String module = getModule(type);
    String topLevelName = type.getName().replaceAll(".*\\.|\\$.*", "");
    return MODULES.subList(0, MODULES.indexOf("loadgen")).contains(module)
        && !module.equals("security")
        && !type.getPackageName().startsWith("io.seglog.runtime.system")
        && !type.getPackageName().equals("io.seglog.server.warmup")
        && !CLASSES_OUTSIDE_SIMULATION.contains(topLevelName);
  }

  private static String getModule(JavaClass type) {
    return type.getPackageName().split("\\.", -1)[2];
  }
}
