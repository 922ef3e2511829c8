package granary.testbed.plant;

import granary.testbed.sim.chaos.ChaosRun;
import granary.testbed.sim.chaos.SizeDistribution;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.platform.engine.FilterResult;
import org.junit.platform.engine.discovery.DiscoverySelectors;
import org.junit.platform.engine.support.descriptor.MethodSource;
import org.junit.platform.launcher.PostDiscoveryFilter;
import org.junit.platform.launcher.core.LauncherDiscoveryRequestBuilder;
import org.junit.platform.launcher.core.LauncherFactory;
import org.junit.platform.launcher.listeners.SummaryGeneratingListener;

/**
 * Plants one bug and prints which checks catch it, as a row of a table; see {@code scripts/plant-bugs}. The scratch folder
 * is first on the class path, and is filled before any of the ledger's classes is loaded.
 */
final class PlantedBugRunner {
    private static final String CHECKERS = "granary.testbed.sim.check.";

    private PlantedBugRunner() {}

    /** Takes {@code plant} or {@code control}, the scratch folder, the number of seeds, and the bugs' files. */
    static void main(String[] arguments) throws IOException {
        int seeds = Integer.parseInt(arguments[2]);
        var bugs = new ArrayList<PlantedBug>();
        for (String file : List.of(arguments).subList(3, arguments.length)) {
            bugs.add(PlantedBug.read(Path.of(file)));
        }
        boolean control = arguments[0].equals("control");
        if (!control) {
            bugs.getFirst().plantIn(Path.of(arguments[1]));
        }
        List<String> failed = bugs.stream()
                .flatMap(bug -> bug.tests().stream())
                .distinct()
                .filter(PlantedBugRunner::fails)
                .map(test -> "`" + test.substring(test.lastIndexOf('.') + 1).replace('#', '.') + "`")
                .toList();
        Optional<String> chaosRun = firstViolation(seeds);
        System.out.printf(
                "| %s | %s | %s |%n",
                control ? "(no bug)" : bugs.getFirst().name(),
                chaosRun.orElse("none in " + seeds),
                failed.isEmpty() ? "none" : String.join(", ", failed));
        boolean caught = chaosRun.isPresent() || !failed.isEmpty();
        System.exit(caught == control ? 1 : 0);
    }

    private static boolean fails(String test) {
        String[] classAndMethod = test.split("#");
        PostDiscoveryFilter named =
                found -> FilterResult.includedIf(!(found.getSource().orElse(null) instanceof MethodSource method)
                        || method.getMethodName().equals(classAndMethod[1]));
        var listener = new SummaryGeneratingListener();
        LauncherFactory.create()
                .execute(
                        LauncherDiscoveryRequestBuilder.request()
                                .selectors(DiscoverySelectors.selectClass(classAndMethod[0]))
                                .filters(named)
                                .configurationParameter("jqwik.database", "")
                                .build(),
                        listener);
        if (listener.getSummary().getTestsFoundCount() == 0) {
            throw new IllegalStateException("there is no test " + test);
        }
        listener.getSummary()
                .getFailures()
                .forEach(failure -> System.err.println(test + ": " + failure.getException()));
        return listener.getSummary().getTotalFailureCount() > 0;
    }

    private static Optional<String> firstViolation(int seeds) {
        for (long seed = 1; seed <= seeds; seed++) {
            Throwable failure = new ChaosRun(seed, SizeDistribution.MIXED).run().failure();
            if (failure != null) {
                System.err.println(failure.getMessage());
                return Optional.of("seed " + seed + ", " + finderOf(failure));
            }
        }
        return Optional.empty();
    }

    private static String finderOf(Throwable failure) {
        return Stream.of(failure.getStackTrace())
                .map(StackTraceElement::getClassName)
                .filter(name -> name.startsWith(CHECKERS))
                .map(name -> "`" + name.substring(CHECKERS.length()) + "`")
                .findFirst()
                .orElse(failure.getCause() == null ? "no progress" : "an honest node stopped itself");
    }
}
