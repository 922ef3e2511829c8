package granary.testbed.sim.ledger;

import granary.client.Answer;
import granary.client.ClientMachine;
import granary.client.Reading;
import granary.protocol.state.AccountRange;
import granary.protocol.transaction.Transaction;
import granary.testbed.sim.SimClient;
import granary.testbed.sim.SimProcess;
import granary.testbed.sim.Violation;
import granary.testbed.sim.World;
import granary.testbed.sim.check.RightAnswers;
import java.util.List;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;

/** The real client, with every answer checked before it is passed on. */
public final class CheckedClient {
    private final SimClient<ClientMachine> process;
    private final RightAnswers answers;

    /** For each open call, how to end it if the process dies first. */
    private final SortedMap<Long, Runnable> openCalls = new TreeMap<>();

    private long calls;
    private long seenSavedHeight;

    CheckedClient(World world, int member, RightAnswers answers) {
        this.answers = answers;
        process =
                world.startClient(member, host -> new ClientMachine(world.keys().verifier(), member, host));
    }

    public SimProcess process() {
        return process;
    }

    public void submit(Transaction transaction, long timeoutMillis, Consumer<Answer> done) {
        long call = open(() -> done.accept(new Answer.Unknown(transaction.key())));
        process.run(() -> process.machine().submit(transaction, timeoutMillis, answer -> {
            close(call);
            answers.checkAnswer(process, transaction.key(), answer);
            if (answer instanceof Answer.Saved saved) {
                seenSavedHeight = Math.max(seenSavedHeight, saved.height());
            }
            done.accept(answer);
        }));
    }

    public void read(AccountRange range, long timeoutMillis, Consumer<Optional<Reading>> done) {
        long call = open(() -> done.accept(Optional.empty()));
        long floorHeight = seenSavedHeight;
        process.run(() -> process.machine().read(range, timeoutMillis, answer -> {
            close(call);
            answer.ifPresent(reading -> answers.checkReading(process, range, floorHeight, reading));
            done.accept(answer);
        }));
    }

    /** The new process is told only its floor, as an application would tell it. Open calls end without an outcome. */
    public void restart() {
        process.restart();
        process.machine().raiseFloor(seenSavedHeight);
        List<Runnable> interrupted = List.copyOf(openCalls.values());
        openCalls.clear();
        interrupted.forEach(Runnable::run);
    }

    private long open(Runnable interrupt) {
        openCalls.put(++calls, interrupt);
        return calls;
    }

    private void close(long call) {
        Violation.unless(openCalls.remove(call) != null, () -> process + " answered one call twice");
    }
}
