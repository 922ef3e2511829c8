package granary.testbed.sim.ledger;

import granary.client.trade.Returns;
import granary.protocol.codec.Bytes;
import granary.protocol.crypto.Hash;
import granary.protocol.genesis.Epoch;
import granary.protocol.state.Entry;
import granary.protocol.statement.EntryProof;
import granary.protocol.statement.FeedPage;
import granary.protocol.transaction.Operation;
import granary.protocol.transaction.Ticket;
import granary.protocol.transaction.Transaction;
import granary.protocol.transaction.TransactionBody;
import granary.protocol.transaction.TransactionId;
import granary.testbed.model.ModelState;
import granary.testbed.sim.SimWorld;
import granary.testbed.sim.TestGenesis;
import java.util.List;
import java.util.random.RandomGenerator;

/**
 * Simulates payees that return what their feeds show, and parties that race for a few tickets, beside a {@link Workload}. Returns are
 * often repeated, too large, or about another payment than they prove.
 */
public final class ReturnWorkload {
    private static final long READ_MILLIS = 5_000;
    private static final long DEADLINES_EVERY_MILLIS = 3_000;

    private final Simulation ledger;
    private final SimWorld world;
    private final RandomGenerator random;
    private final Workload workload;
    private final ModelState truth;

    public ReturnWorkload(Simulation ledger, Workload workload) {
        this.ledger = ledger;
        this.workload = workload;
        world = ledger.world();
        random = world.random();
        truth = ledger.checkers().model().records();
    }

    /** They act about this often, for as long as the workload runs. */
    public void start(int meanGapMillis) {
        workload.repeat(meanGapMillis, this::useTicket);
        workload.repeat(meanGapMillis, this::findPayment);
    }

    private void useTicket() {
        long deadlineMillis =
                (world.wallMillis() / DEADLINES_EVERY_MILLIS + random.nextInt(1, 3)) * DEADLINES_EVERY_MILLIS;
        long party = random.nextInt(30, 33);
        long origin = party + random.nextInt(3);
        send(bodyOf(origin, new Operation.Transfer(origin, origin + 1, random.nextInt(6) == 0 ? Long.MAX_VALUE : 3))
                .withTicket(new Ticket(Hash.ZERO, deadlineMillis, List.of(party, party + 1))));
    }

    private void findPayment() {
        int member = random.nextInt(TestGenesis.MEMBERS);
        List<Entry> paid = truth.entriesOfMember(member).stream()
                .filter(entry -> entry.amount() > 0 && entry.account() < TestGenesis.ACCOUNTS)
                .toList();
        if (!paid.isEmpty()) {
            CheckedClient client = ledger.clients().get(member);
            long sequence = paid.get(random.nextInt(paid.size())).sequence();
            client.feed(
                    member,
                    sequence,
                    0,
                    READ_MILLIS,
                    page -> world.after(
                            0, () -> page.flatMap(FeedPage::first).ifPresent(proof -> giveBack(proof, world.epoch()))));
        }
    }

    private void giveBack(EntryProof proof, Epoch known) {
        for (int count = random.nextInt(1, 4); count > 0; count--) {
            Operation.Return back =
                    Returns.of(proof, Math.ceilDiv(proof.entry().amount(), random.nextInt(1, 4)), known);
            if (random.nextInt(8) == 0) {
                back = new Operation.Return(
                        back.from(), back.to(), back.amount(), back.payment(), back.sequence() + 1, back.evidence());
            }
            send(bodyOf(back.from(), back));
        }
    }

    private TransactionBody bodyOf(long origin, Operation operation) {
        return new TransactionBody(
                TransactionBody.networkTag(world.genesis()),
                TransactionId.at(world.wallMillis(), random),
                origin,
                List.of(world.keys().accountSigner(origin).publicKey()),
                List.of(operation),
                random.nextBoolean() ? "" : "paid twice",
                Bytes.EMPTY);
    }

    private void send(TransactionBody body) {
        workload.send(Transaction.signAlone(world.genesis(), body, world.keys().accountSigner(body.origin())), _ -> {});
    }
}
