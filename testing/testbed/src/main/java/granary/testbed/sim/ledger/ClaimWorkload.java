package granary.testbed.sim.ledger;

import granary.client.answer.KeyLogReading;
import granary.protocol.codec.Bytes;
import granary.protocol.crypto.Signer;
import granary.protocol.genesis.ProtocolVersions;
import granary.protocol.keys.Charge;
import granary.protocol.keys.ChargeDay;
import granary.protocol.keys.Claim;
import granary.protocol.keys.Fingerprint;
import granary.protocol.keys.KeyLog;
import granary.protocol.keys.PaymentKey;
import granary.protocol.keys.log.KeyUse;
import granary.protocol.register.RecordKey;
import granary.protocol.transaction.Operation;
import granary.protocol.transaction.Transaction;
import granary.protocol.transaction.TransactionBody;
import granary.protocol.transaction.TransactionId;
import granary.testbed.model.ModelState;
import granary.testbed.sim.SimWorld;
import granary.testbed.sim.TestGenesis;
import granary.testbed.sim.Violation;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/**
 * Simulates payers beside a {@link Workload}. They claim so few keys that their claims meet, vouch for times at every
 * edge of the rule, charge a few counters up to their limits, and read their logs.
 */
public final class ClaimWorkload {
    private static final List<RecordKey.OfKeyLog> LOGS = List.of(
            new RecordKey.OfKeyLog(0, KeyLog.REQUESTS),
            new RecordKey.OfKeyLog(0, KeyLog.FILES),
            new RecordKey.OfKeyLog(3, KeyLog.REQUESTS));

    private static final int KEYS = 60;
    private static final long READ_MILLIS = 5_000;

    private final Simulation ledger;
    private final SimWorld world;
    private final TestGenesis keys;
    private final RandomGenerator random;
    private final Workload workload;
    private final ModelState truth;

    public ClaimWorkload(Simulation ledger, Workload workload) {
        this.ledger = ledger;
        this.workload = workload;
        world = ledger.world();
        keys = world.keys();
        random = world.random();
        truth = ledger.checkers().model().records();
    }

    /** They act about this often, for as long as the workload runs. */
    public void start(int meanGapMillis) {
        workload.repeat(meanGapMillis, this::act);
    }

    /** Each log is read from its start, as by a payer with an empty disk. */
    public void finishLogs() {
        long deadlineMillis = world.elapsedMillis() + world.deadlineMillis();
        for (RecordKey.OfKeyLog log : LOGS) {
            for (long next = 0; next < truth.usesIn(log).size(); ) {
                Violation.unless(
                        world.elapsedMillis() < deadlineMillis, () -> log + " is not served\n" + world.describeNodes());
                next += ledger.await(read(log, next))
                        .map(page -> page.uses().size())
                        .orElse(0);
            }
        }
    }

    private void act() {
        RecordKey.OfKeyLog log = LOGS.get(random.nextInt(LOGS.size()));
        int size = truth.usesIn(log).size();
        if (random.nextInt(5) == 0) {
            var _ = read(log, random.nextBoolean() ? size : random.nextInt(size + 1));
            return;
        }
        for (int count = random.nextInt(8) == 0 ? 6 : 1; count > 0; count--) {
            workload.send(draw(log), _ -> {});
        }
    }

    private CompletableFuture<Optional<KeyLogReading>> read(RecordKey.OfKeyLog log, long from) {
        var done = new CompletableFuture<Optional<KeyLogReading>>();
        ledger.clients().get(log.member()).keyLog(log, from, random.nextInt(2) * 1_000L, READ_MILLIS, page -> {
            workload.count(page.isPresent() ? "key log" : "key log unanswered");
            done.complete(page);
        });
        return done;
    }

    private Transaction draw(RecordKey.OfKeyLog log) {
        Signer claimant = keys.memberSigner(random.nextInt(15) == 0 ? log.member() + 1 : log.member());
        var detail = new byte[random.nextInt(4) == 0 ? random.nextInt(Claim.MAX_DETAIL_BYTES + 1) : 0];
        random.nextBytes(detail);
        var bare = new Claim(
                random.nextInt(40) == 0 ? TestGenesis.MEMBERS : log.member(),
                log.log(),
                claimant.publicKey(),
                since(truth.usesIn(log)),
                Stream.generate(() -> new PaymentKey(0, random.nextInt(KEYS)))
                        .distinct()
                        .limit(random.nextInt(3) == 0 ? random.nextInt(2, Claim.MAX_KEYS + 1) : 1)
                        .toList(),
                new Fingerprint(random.nextLong(), 0),
                Bytes.wrap(detail));
        Claim claim = world.epoch().version() < ProtocolVersions.THIRD
                ? bare
                : bare.withCharges(
                        charges(new SplittableRandom(bare.fingerprint().high()), world.wallMillis()));
        TransactionId id = TransactionId.at(world.wallMillis(), random);
        if (random.nextInt(4) == 0) {
            return keys.claimed(TransactionBody.note(keys.genesis(), id, claim), claimant, claimant);
        }
        long from = random.nextInt(30, 40);
        Signer payer = keys.accountSigner(random.nextInt(12) == 0 ? from + 1 : from);
        var transfer = new Operation.Transfer(from, from + 1, random.nextInt(6) == 0 ? Long.MAX_VALUE : 1);
        TransactionBody body = TransactionBody.transfer(keys.genesis(), id, payer.publicKey(), transfer, Bytes.EMPTY);
        return keys.claimed(body.withClaim(claim), payer, claimant);
    }

    /** Draws from a generator of its own, so that a seed's other draws do not depend on it. Two of the counters share a group. */
    private static List<Charge> charges(RandomGenerator random, long nowMillis) {
        // Days of four seconds end within a run, and those of a signer that disagrees overlap the others.
        long beginsMillis = nowMillis - (nowMillis + (random.nextInt(5) == 0 ? 1000 : 0)) % 4000;
        return Stream.generate(() -> new Charge(
                        128L * random.nextInt(-1, 2),
                        random.nextInt(20) == 0 ? Long.MAX_VALUE : random.nextInt(-3, 8),
                        random.nextInt(10) == 0 ? Long.MAX_VALUE : random.nextInt(40),
                        new ChargeDay(beginsMillis, beginsMillis + 4000)))
                .limit(random.nextInt(3) == 0 ? random.nextInt(1, 4) : 0)
                .toList();
    }

    /** Often right beside a use, or near either end of the times that a claim may name. */
    private long since(List<KeyUse> uses) {
        long windowMillis = world.genesis().timing().idWindowMillis();
        return switch (random.nextInt(8)) {
            case 0 -> world.wallMillis() - windowMillis + random.nextInt(600);
            case 1 -> world.wallMillis() + random.nextInt(400);
            case 2, 3, 4 ->
                uses.isEmpty()
                        ? 0
                        : uses.get(Math.max(0, uses.size() - 1 - random.nextInt(10)))
                                        .timeMillis()
                                - random.nextInt(2);
            default -> world.wallMillis() - random.nextLong(windowMillis);
        };
    }
}
