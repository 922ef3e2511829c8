package granary.architecture;

import static com.tngtech.archunit.base.DescribedPredicate.describe;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideInAPackage;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.core.domain.JavaAccess;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.lang.ArchRule;
import granary.protocol.genesis.GenesisFile;
import granary.protocol.register.AccountsFile;
import java.io.IOException;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import java.util.concurrent.Executors;
import java.util.function.LongSupplier;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The simulator replays a run from its seed only if the layers reach the world through their ports alone. */
class DeterminismTest {
    /** Matched against the start of a member's full name, such as {@code java.lang.System.nanoTime()}. */
    private static final Pattern OUTSIDE_WORLD = Pattern.compile("""
            # Clocks
              java\\.lang\\.System\\.(currentTimeMillis|nanoTime)
            | java\\.time\\.(Clock|InstantSource|\\w+\\.now\\()
            | java\\.util\\.(Date|Calendar|Timer)\\.
            # Threads
            | java\\.lang\\.(Thread[.$]|Process|Runtime\\.|Object\\.wait)
            | java\\.util\\.concurrent\\.(\\w*Executor|CompletableFuture|ForkJoin|TimeUnit\\.sleep|locks\\.LockSupport)
            | java\\.util\\.[\\w.]+\\.parallel
            # Sockets and files
            | javax?\\.net\\.[\\w.]*(Socket|URL|Http|InetAddress\\.get)
            | java\\.nio\\.(channels|file)\\.
            | java\\.io\\.(File|RandomAccessFile)
            | java\\.lang\\.System\\.(in|out|err)$
            | java\\.lang\\.System\\.getenv
            | granary\\.protocol\\.genesis\\.GenesisFile\\.(read|write)
            | granary\\.protocol\\.register\\.AccountsFile\\.
            # Unseeded randomness
            | java\\.util\\.(Splittable)?Random\\.<init>\\(\\)
            | java\\.util\\.random\\.RandomGenerator\\.(getDefault|of)
            | java\\.util\\.concurrent\\.ThreadLocalRandom
            | java\\.security\\.SecureRandom
            | java\\.lang\\.(Strict)?Math\\.random
            | java\\.lang\\.System\\.identityHashCode
            | java\\.util\\.UUID\\.randomUUID
            | java\\.util\\.Collections\\.shuffle\\(java\\.util\\.List\\)
            """, Pattern.COMMENTS);

    /** The genesis file is read before any machine starts. The pattern above stops machines from reading it. */
    private static final ArchRule USES_ONLY_ITS_PORTS = noClasses()
            .that()
            .doNotBelongToAnyOf(GenesisFile.class, AccountsFile.class)
            .should()
            .accessTargetWhere(describe(
                    "it is a clock, thread, socket, file or unseeded source of randomness",
                    (JavaAccess<?> access) -> OUTSIDE_WORLD
                            .matcher(access.getTarget().getFullName())
                            .lookingAt()));

    @ParameterizedTest
    @ValueSource(strings = {"protocol", "storage", "ordering", "execution"})
    void aModuleUsesNoClockThreadSocketFileOrUnseededRandomness(String module) {
        USES_ONLY_ITS_PORTS.check(Codebase.CLASSES.that(resideInAPackage("granary." + module + "..")));
    }

    @Test
    void theRuleCatchesEachKindOfOffenceAndSparesSeededRandomness() {
        var offences = USES_ONLY_ITS_PORTS
                .evaluate(new ClassFileImporter().importClasses(Offender.class))
                .getFailureReport()
                .getDetails();

        assertThat(offences).hasSize(11).allMatch(offence -> offence.contains("Offender.offend("));
    }

    static final class Offender {
        LongSupplier offend(List<String> list, Path path) throws IOException {
            Instant.now();
            Thread.ofVirtual();
            Executors.newSingleThreadExecutor();
            list.parallelStream();
            new Socket();
            Files.readAllBytes(path);
            GenesisFile.read(path);
            new Random();
            UUID.randomUUID();
            Collections.shuffle(list);
            return System::nanoTime;
        }

        void behave(List<String> list) {
            Collections.shuffle(list, new Random(1));
        }
    }
}
