package granary.testbed.sim.chaos;

import granary.client.answer.Answer;
import granary.protocol.crypto.PublicKey;
import granary.protocol.crypto.Signer;
import granary.protocol.genesis.ClientId;
import granary.protocol.genesis.Epoch;
import granary.protocol.transaction.AccountStatus;
import granary.protocol.transaction.Keyring;
import granary.protocol.transaction.Operation;
import granary.protocol.transaction.Origins;
import granary.protocol.transaction.Transaction;
import granary.testbed.sim.SimAmendment;
import granary.testbed.sim.SimWorld;
import granary.testbed.sim.TestGenesis;
import granary.testbed.sim.ledger.CheckedClient;
import granary.testbed.sim.ledger.Simulation;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.random.RandomGenerator;

/**
 * Adds changes of members and observers to a storm's amendments. Every key that a charter names gets a client, which goes on
 * working after the key has been taken away. The checkers judge what comes of it.
 */
final class ChaosMembers {
    private static final int MOST_ADMITTED = 3;
    private static final int ACCOUNTS_EACH = 3;
    private static final long TIMEOUT_MILLIS = 10_000;

    private final ChaosContext chaos;
    private final Simulation ledger;
    private final SimWorld world;
    private final RandomGenerator random;
    private final Set<PublicKey> started;

    ChaosMembers(ChaosContext chaos, RandomGenerator random) {
        this.chaos = chaos;
        this.random = random;
        ledger = chaos.ledger();
        world = chaos.world();
        started = new HashSet<>(world.genesis().clients().keySet());
    }

    SimAmendment addTo(SimAmendment draft) {
        Epoch epoch = world.epoch();
        for (int member = TestGenesis.MEMBERS; member < epoch.members().size(); member++) {
            if (random.nextBoolean()) {
                draft.rekey(member);
            } else if (random.nextBoolean()) {
                draft.remove(member);
            }
        }
        if (epoch.members().size() < TestGenesis.MEMBERS + MOST_ADMITTED && random.nextInt(4) != 0) {
            draft.admit();
        }
        return random.nextBoolean() ? draft.observedBy(observerFrom(epoch.number() + 1)) : draft;
    }

    void onEnacted() {
        Epoch epoch = world.epoch();
        epoch.clients().forEach((key, number) -> {
            if (started.add(key)) {
                boolean observes = ClientId.isObserver(number);
                Signer signer =
                        observes ? observerFrom(epoch.number()) : world.keys().memberSigner(number, epoch);
                chaos.record(observes ? "observer-named" : "member-key-named", number);
                work(number, signer, ledger.startClient(number, signer));
            }
        });
    }

    private Signer observerFrom(long epoch) {
        return world.keys().signerNamed("observer from epoch " + epoch);
    }

    private void work(int number, Signer key, CheckedClient client) {
        chaos.later(random.nextInt(50, 400), () -> work(number, key, client));
        if (ClientId.isObserver(number) || random.nextInt(4) == 0) {
            client.feed(random.nextInt(TestGenesis.MEMBERS + MOST_ADMITTED), 0, 0, TIMEOUT_MILLIS, _ -> {});
        } else {
            // A founder's client also delivers what a retired key signs.
            CheckedClient sender = random.nextBoolean() ? client : ledger.clientOf(0);
            sender.submit(draw(number, key), TIMEOUT_MILLIS, answer -> {
                if (answer instanceof Answer.Saved saved) {
                    chaos.count("later-member:" + saved.outcome());
                }
            });
        }
    }

    private Transaction draw(int member, Signer key) {
        long account = world.epoch().numbering().numberOf(member, random.nextInt(ACCOUNTS_EACH));
        Signer owner = world.keys().accountSigner(0);
        return switch (random.nextInt(4)) {
            case 0 -> ledger.note(member, key, random.nextInt(20));
            case 1 ->
                ledger.signed(
                        0,
                        List.of(owner),
                        new Operation.Transfer(0, account, 2),
                        new Operation.PlaceHold(account, 0, 1, 0, 0, world.wallMillis() + random.nextInt(2000)));
            case 2 ->
                ledger.signed(
                        Origins.ofMember(member), List.of(key), new Operation.SetStatus(account, AccountStatus.OPEN));
            default ->
                ledger.signed(
                        Origins.ofMember(member),
                        List.of(key),
                        new Operation.OpenAccount(account, TestGenesis.ASSET, Keyring.of(owner.publicKey())));
        };
    }
}
