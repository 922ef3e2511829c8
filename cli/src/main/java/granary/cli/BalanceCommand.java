package granary.cli;

import granary.client.Reading;
import granary.runtime.SetupException;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "balance", description = "Read a balance, proven, and no older than anything this folder has seen.")
final class BalanceCommand implements Callable<Integer> {
    /** Balance and height are null if there was no answer. */
    record Shown(
            long account, @Nullable Long balance, @Nullable Long height) {}

    @Mixin
    CommonOptions common;

    @Parameters(paramLabel = "A", description = "The account's number.")
    long account;

    @Option(names = "--timeout", paramLabel = "SECONDS", description = "When to give up (default: 30).")
    double timeoutSeconds = 30;

    @Override
    public Integer call() {
        Duration timeout = Visit.timeout(timeoutSeconds);
        if (account < 0) {
            throw new SetupException("there is no account " + account + ": their numbers start at 0");
        }
        try (Ledger network = Ledger.open(common.dir());
                var visit = new Visit(network, network.memberFor(account))) {
            Optional<Reading> reading = visit.read(account, timeout);
            if (reading.isEmpty()) {
                common.print(
                        new Shown(account, null, null),
                        "unknown: no executor proved a fresh balance in time.\n" + Visit.advice(network));
                return ExitCode.UNKNOWN;
            }
            show(reading.get());
            return ExitCode.DONE;
        }
    }

    private void show(Reading reading) {
        if (reading.accounts().isEmpty()) {
            throw new SetupException("there is no account %d: the last is %d"
                    .formatted(account, reading.seal().state().accounts() - 1));
        }
        long balance = reading.accounts().getFirst().balance();
        common.print(
                new Shown(account, balance, reading.height()),
                "Account %d holds %,d, proven at height %d.".formatted(account, balance, reading.height()));
    }
}
