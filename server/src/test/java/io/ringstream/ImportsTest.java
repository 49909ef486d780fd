package io.ringstream;

import static com.tngtech.archunit.base.DescribedPredicate.not;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.equivalentTo;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideInAnyPackage;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;

import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import com.tngtech.archunit.lang.syntax.elements.ClassesShouldConjunction;
import io.ringstream.metadata.DirectoryAssignment;
import io.ringstream.metadata.RingAssignment;
import io.ringstream.metadata.RingCheckpoint;
import io.ringstream.platform.codec.Since;
import java.time.Clock;
import java.time.Instant;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadLocalRandom;
import org.junit.jupiter.api.Test;

class ImportsTest {
  private static final JavaClasses PRODUCT =
      new ClassFileImporter()
          .withImportOption(new ImportOption.DoNotIncludeTests())
          .importPackages("io.ringstream");

  @Test
  void packagesImportInOneDirection() {
    slices().matching("io.ringstream.(*)..").should().beFreeOfCycles().check(PRODUCT);
    slices().matching("io.ringstream.(**)").should().beFreeOfCycles().check(PRODUCT);
  }

  @Test
  void linksAndTheForestKnowNoSocketThreadOrClock() {
    noWorldIn("..model", "..forest..")
        .orShould()
        .dependOnClassesThat(
            resideInAnyPackage(
                    "..platform.rpc",
                    "..platform.loop",
                    "..platform.codec",
                    "java.util.concurrent..")
                // It only marks a field.
                .and(not(equivalentTo(Since.class))))
        .check(PRODUCT);
  }

  /** Otherwise a seed would not replay its run. */
  @Test
  void theProtocolsTakeTheirTimeThreadsAndChanceFromOutside() {
    noWorldIn(
            "..controller..",
            "io.ringstream.admin",
            "io.ringstream.ingest",
            "..shard..",
            "..query..",
            "..ring..",
            "..home",
            "..directory",
            "..job",
            "..metadata",
            "..migration",
            "io.ringstream.build",
            "..watch")
        .check(PRODUCT);
  }

  @Test
  void questionsSeeAForestOnlyThroughItsReader() {
    noClasses()
        .that()
        .resideInAnyPackage("..query.groups", "..query.links", "..gateway..")
        .should()
        .dependOnClassesThat()
        .resideInAnyPackage(
            "..query.stages",
            "io.ringstream.ring..",
            "io.ringstream.directory",
            "io.ringstream.forest..")
        .check(PRODUCT);
  }

  @Test
  void jobsSeeAForestOnlyThroughItsProgress() {
    noClasses()
        .that()
        .resideInAPackage("..job")
        .should()
        .dependOnClassesThat()
        .belongToAnyOf(RingCheckpoint.class, RingAssignment.class, DirectoryAssignment.class)
        .check(PRODUCT);
  }

  @Test
  void onlyTheRaftPackageKnowsRatis() {
    noClasses()
        .that()
        .resideOutsideOfPackage("..platform.raft")
        .should()
        .dependOnClassesThat()
        .resideInAPackage("org.apache.ratis..")
        .check(PRODUCT);
  }

  private static ClassesShouldConjunction noWorldIn(String... packages) {
    return noClasses()
        .that()
        .resideInAnyPackage(packages)
        .should()
        .dependOnClassesThat()
        .resideInAnyPackage("java.net..", "io.netty..", "io.vertx..")
        .orShould()
        .dependOnClassesThat()
        .belongToAnyOf(Thread.class, Executors.class, Clock.class, ThreadLocalRandom.class)
        .orShould()
        .callMethod(System.class, "nanoTime")
        .orShould()
        .callMethod(System.class, "currentTimeMillis")
        .orShould()
        .callMethod(Instant.class, "now");
  }
}
