package granary.execution.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import granary.client.ClientMachine;
import granary.client.answer.AccountReading;
import granary.protocol.genesis.Timing;
import granary.protocol.message.ClientMessage.Leaves;
import granary.protocol.message.ClientMessage.LeavesRequest;
import granary.protocol.register.ProvenLeaves;
import granary.protocol.register.RecordKey;
import granary.protocol.register.RecordProof;
import granary.protocol.register.RegisterLeaf;
import granary.protocol.verify.Fault;
import granary.protocol.verify.Verifier;
import granary.testbed.sim.NetworkSize;
import granary.testbed.sim.SimClient;
import granary.testbed.sim.SimNode;
import granary.testbed.sim.SimWorld;
import granary.testbed.sim.TestGenesis;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.UnaryOperator;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Accounts that share one request and its proof. The client asks the first executor first. */
class SharedReadsTest {
    private static final long TIMEOUT_MILLIS = 30_000;
    private static final List<RecordKey> SOME = accounts(LongStream.of(3, 9, 17));

    private final ExecutionLayer layer =
            new ExecutionLayer(1, new TestGenesis(NetworkSize.SMALL, Timing.STANDARD, TestGenesis.ACCOUNTS));
    private final SimWorld world = layer.world;
    private final Verifier verifier = world.keys().verifier();
    private final SimNode first = layer.executor(0);
    private final SimClient<ClientMachine> client = world.startClient(
            0, host -> new ClientMachine(verifier, 0, world.keys().memberSigner(0), host));

    @Test
    void eachKeyGetsTheProofThatItWouldHaveGotAlone() {
        List<RecordKey> keys = accounts(LongStream.range(0, 300).map(index -> index * 7 % (TestGenesis.ACCOUNTS + 9)));

        List<RecordProof> proofs = read(keys);

        assertThat(proofs).extracting(RecordProof::key).isEqualTo(keys);
        for (RecordProof proof : proofs) {
            assertThat(verifier.register().record(proof).holds()).isTrue();
            assertThat(proof.account().isPresent())
                    .isEqualTo(((RecordKey.OfAccount) proof.key()).number() < TestGenesis.ACCOUNTS);
        }
    }

    @Test
    void aFalseAbsenceAmongTrueLeavesIsCaught() {
        lie(truth -> {
            var leaves = new ArrayList<>(truth.leaves().leaves());
            ProvenLeaves.InSlot skipping = leaves.getFirst();
            leaves.set(
                    0,
                    new ProvenLeaves.InSlot(
                            skipping.slot(),
                            new RegisterLeaf(SOME.get(1), skipping.leaf().record())));
            return new Leaves(
                    truth.request(),
                    truth.seal(),
                    new ProvenLeaves(leaves, truth.leaves().path()));
        });

        requireTruthAndBlame(Fault.BAD_PROOF);
    }

    @Test
    void aTrueProofOfOtherAccountsIsCaught() {
        var other = new ArrayList<Leaves>();
        lie(truth -> {
            other.add(truth);
            return new Leaves(
                    truth.request(), other.getFirst().seal(), other.getFirst().leaves());
        });
        var _ = read(accounts(LongStream.of(3, 9, 18)));

        requireTruthAndBlame(Fault.BAD_PROOF);
    }

    @Test
    void aProofFromBelowTheFloorIsCaught() {
        var old = new ArrayList<Leaves>();
        lie(truth -> {
            old.add(truth);
            return new Leaves(
                    truth.request(), old.getFirst().seal(), old.getFirst().leaves());
        });
        var _ = read(SOME);
        client.run(() -> client.machine().raiseFloor(client.machine().floor() + 1));

        requireTruthAndBlame(Fault.STALE_READ);
    }

    @Test
    void eachSharerKeepsItsOwnDeadline() {
        var _ = read(SOME);
        world.links().delay(envelope -> envelope.carries(LeavesRequest.class) ? 1000 : 0);
        var answers = new ArrayList<Optional<AccountReading>>();

        client.run(() -> {
            client.machine().accountWithOthers(3, 100, answers::add);
            client.machine().accountWithOthers(9, TIMEOUT_MILLIS, answers::add);
        });
        world.runFor(200);
        assertThat(answers).containsExactly(Optional.empty());
        world.runFor(TIMEOUT_MILLIS);

        assertThat(answers).hasSize(2);
        assertThat(answers.getLast().orElseThrow().account().orElseThrow().number())
                .isEqualTo(9);
    }

    /** An executor proves about 8,000 single records a second. */
    @Test
    void twentyThousandReadsASecondAreAnsweredPromptly() {
        var _ = read(SOME);
        var right = new ArrayList<Boolean>();

        for (int millis = 0; millis < 1000; millis++) {
            client.run(() -> world.random()
                    .longs(20, 0, TestGenesis.ACCOUNTS)
                    .forEach(number -> client.machine()
                            .accountWithOthers(
                                    number,
                                    300,
                                    reading -> right.add(reading.flatMap(AccountReading::account)
                                            .filter(account -> account.number() == number)
                                            .isPresent()))));
            world.runFor(1);
        }
        world.runFor(1000);

        assertThat(right).hasSize(20_000).doesNotContain(false);
    }

    private void lie(UnaryOperator<Leaves> change) {
        layer.corrupt(
                first,
                envelope -> envelope.message() instanceof Leaves truth ? change.apply(truth) : envelope.message());
    }

    private void requireTruthAndBlame(Fault fault) {
        assertThat(read(SOME))
                .allMatch(proof -> proof.account().isPresent()
                        && verifier.register().record(proof).holds());
        assertThat(client.monitor().hasBlamed(first.id(), fault)).isTrue();
    }

    private List<RecordProof> read(List<RecordKey> keys) {
        var answers = new ArrayList<Optional<List<RecordProof>>>();
        world.runFor(2000);
        client.run(() -> client.machine().records(keys, TIMEOUT_MILLIS, answers::add));
        world.runUntil(() -> !answers.isEmpty());
        return answers.getFirst().orElseThrow();
    }

    private static List<RecordKey> accounts(LongStream numbers) {
        return numbers.<RecordKey>mapToObj(RecordKey.OfAccount::new).toList();
    }
}
