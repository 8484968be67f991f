package org.peerquery;

import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;

/** Checks the compiled classes against the package diagram in docs/architecture.md. */
final class ArchitectureTest {
  private static final String ROOT = "org.peerquery.";
  private static final Pattern ARROW = Pattern.compile("(?m)^ +([a-z.]+) --> (.+)$");
  static final JavaClasses CLASSES =
      new ClassFileImporter()
          .withImportOption(new ImportOption.DoNotIncludeTests())
          .withImportOption(location -> !location.contains("-tests.jar"))
          .importPackages("org.peerquery");

  private final Map<String, List<String>> arrows = new HashMap<>();

  ArchitectureTest() throws IOException {
    ARROW
        .matcher(Files.readString(Path.of("docs/architecture.md")))
        .results()
        .forEach(arrow -> arrows.put(arrow.group(1), List.of(arrow.group(2).split(" & ", -1))));
  }

  @Test
  void diagramHasNoCycle() {
    assertThat(arrows.keySet()).isNotEmpty().noneMatch(name -> findReachable(name).contains(name));
  }

  @Test
  void eachDependencyFollowsTheArrows() {
    findDependencies()
        .forEach(
            (name, used) ->
                assertThat(used)
                    .as(
                        "the packages that %s uses must be reachable from it in docs/architecture.md",
                        name)
                    .allMatch(findReachable(name)::contains));
  }

  @Test
  void eachArrowIsADependency() {
    Map<String, Set<String>> dependencies = findDependencies();
    arrows.forEach(
        (name, targets) ->
            assertThat(dependencies.get(name))
                .as("the packages that %s uses", name)
                .containsAll(targets));
  }

  @Test
  void rewritingDoesNoInputOrOutput() {
    noClasses()
        .that()
        .resideInAnyPackage(ROOT + "logic..", ROOT + "rewrite..")
        .should()
        .dependOnClassesThat()
        .resideInAnyPackage(
            "java.io..", "java.nio.file..", "java.net..", "java.sql..", "io.netty..", "org.slf4j..")
        .check(CLASSES);
  }

  /** Otherwise one bug could make the planner and its oracles agree on a wrong answer. */
  @Test
  void oraclesAreIndependentOfThePlanner() {
    noClasses()
        .that()
        .resideInAnyPackage(ROOT + "reference..", ROOT + "generate..")
        .should()
        .dependOnClassesThat()
        .resideInAnyPackage(ROOT + "logic..", ROOT + "rewrite..", ROOT + "execute..")
        .check(CLASSES);
  }

  private Set<String> findReachable(String name) {
    Set<String> reachable = new HashSet<>();
    for (Deque<String> pending = new ArrayDeque<>(List.of(name)); !pending.isEmpty(); ) {
      for (String target : arrows.getOrDefault(pending.removeFirst(), List.of())) {
        if (reachable.add(target)) {
          pending.add(target);
        }
      }
    }
    return reachable;
  }

  private static Map<String, Set<String>> findDependencies() {
    Map<String, Set<String>> dependencies = new HashMap<>();
    for (JavaClass origin : CLASSES) {
      Set<String> used =
          dependencies.computeIfAbsent(getComponent(origin.getPackageName()), _ -> new HashSet<>());
      origin.getDirectDependenciesFromSelf().stream()
          .map(dependency -> dependency.getTargetClass().getPackageName())
          .filter(name -> name.startsWith(ROOT))
          .map(ArchitectureTest::getComponent)
          .filter(name -> !name.equals(getComponent(origin.getPackageName())))
          .forEach(used::add);
    }
    return dependencies;
  }

  /** The diagram shows the registry's subpackages, and top-level packages otherwise. */
  private static String getComponent(String packageName) {
    String name = packageName.substring(ROOT.length());
    return name.startsWith("registry") ? name : name.split("\\.", -1)[0];
  }
}
