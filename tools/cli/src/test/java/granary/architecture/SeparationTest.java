package granary.architecture;

import static com.tngtech.archunit.base.DescribedPredicate.not;
import static com.tngtech.archunit.core.domain.JavaCall.Predicates.target;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.equivalentTo;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideInAPackage;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideInAnyPackage;
import static com.tngtech.archunit.core.domain.properties.HasOwner.Predicates.With.owner;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;
import static org.assertj.core.api.Assertions.assertThat;

import granary.client.paidbefore.OldIds;
import granary.member.node.ClassPath;
import granary.protocol.port.DiskDamagedException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The split into layers is what the ledger's promises rest on, so it is checked in the compiled code. */
class SeparationTest {
    @ParameterizedTest
    @ValueSource(strings = {"protocol", "storage", "ordering", "execution", "runtime"})
    void aModuleKnowsOnlyItselfAndTheProtocol(String module) {
        String own = "granary." + module + "..";

        noClasses()
                .that()
                .resideInAPackage(own)
                .should()
                .dependOnClassesThat(
                        resideInAPackage("granary..").and(not(resideInAnyPackage(own, "granary.protocol.."))))
                .because("a layer hears of another only through messages that it verifies")
                .check(Codebase.CLASSES);
    }

    @Test
    void theClientKnowsNoLayer() {
        noClasses()
                .that()
                .resideInAPackage("granary.client..")
                .should()
                .dependOnClassesThat()
                .resideInAnyPackage("granary.storage..", "granary.ordering..", "granary.execution..")
                .because("a receipt is checked from the protocol alone")
                .check(Codebase.CLASSES);
    }

    @Test
    void theClientNeedsNoneOfTheRuntimesOptionalLibraries() {
        noClasses()
                .that()
                .resideInAPackage("granary.client..")
                .and()
                .resideOutsideOfPackages("granary.client.keys", "granary.client.paidbefore")
                .should()
                .transitivelyDependOnClassesThat()
                .resideInAnyPackage(
                        "org.rocksdb..", "ch.qos.logback..", "io.prometheus..", "io.netty.handler.codec.http..")
                .because("an application that depends on the client does not get them")
                .check(Codebase.CLASSES);
    }

    @Test
    void orderingNeverTouchesTransactionsOrPieces() {
        String[] data = {"granary.protocol.transaction", "granary.protocol.batch", "granary.protocol.erasure"};
        assertThat(data).as("renaming a package must not empty this rule").allMatch(Codebase.CLASSES::containPackage);

        noClasses()
                .that()
                .resideInAPackage("granary.ordering..")
                .should()
                .dependOnClassesThat()
                .resideInAnyPackage(data)
                .because("ordering agrees on certificates, never on raw data")
                .check(Codebase.CLASSES);
    }

    @Test
    void theProductKnowsNothingOfTheTestbed() {
        noClasses()
                .that()
                .resideOutsideOfPackage("granary.testbed..")
                .should()
                .dependOnClassesThat()
                .resideInAPackage("granary.testbed..")
                .because("the liars live there, and a release is built without it")
                .check(Codebase.CLASSES);
    }

    @Test
    void onlyTheCommandsImportTheMigrations() {
        noClasses()
                .that()
                .resideOutsideOfPackages("granary.migrate", "granary.cli..")
                .should()
                .dependOnClassesThat()
                .resideInAPackage("granary.migrate")
                .because("no node, client or gateway reads what an old release's payers stored")
                .check(Codebase.CLASSES);
    }

    @Test
    void payersKnowOldIdsOnlyThroughTheLookup() {
        noClasses()
                .that()
                .resideOutsideOfPackages("granary.migrate", OldIds.class.getPackageName())
                .should()
                .dependOnClassesThat(equivalentTo(OldIds.class))
                .because("the upgrade and the payers must derive the same keys from them")
                .check(Codebase.CLASSES);
    }

    @Test
    void aNodeHasNeitherTheBankFilesNorTheDatabaseDriverOnItsClassPath() {
        String[] unwanted = {"backoffice", "pw-iso20022", "pw-swift-core", "jaxb-impl", "postgresql"};

        assertThat(ClassPath.product().toString()).contains(unwanted);
        assertThat(ClassPath.ofNode().toString()).doesNotContain(unwanted);
        assertThat(ClassPath.withTestbed().toString()).doesNotContain(unwanted);
    }

    @Test
    void onlyAStoreCanDeclareDamage() {
        noClasses()
                .that()
                .resideOutsideOfPackages("granary.runtime.disk", "granary.testbed.sim")
                .should()
                .callConstructorWhere(target(owner(equivalentTo(DiskDamagedException.class))))
                .because("damaged data is given up, and one mistake in a layer would give up every node's")
                .check(Codebase.CLASSES);
    }

    @Test
    void packagesFormNoCycle() {
        slices().matching("granary.(**)").should().beFreeOfCycles().check(Codebase.CLASSES);
    }
}
