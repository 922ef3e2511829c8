package granary.client.sign;

import granary.protocol.crypto.Signer;
import granary.protocol.genesis.Genesis;
import granary.protocol.transaction.Authorisation;
import granary.protocol.transaction.Transaction;
import granary.protocol.transaction.TransactionBody;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;

/** Signs transactions in bulk, with one signature on the Merkle root of up to 128 bodies that have the same signers. */
public final class SharedSigning {
    private SharedSigning() {}

    /**
     * Signs the bodies, and returns the transactions in the order given. {@code signersOf} is shown the bodies that
     * one signature is to cover, which are all of one {@code kindOf}. Groups are signed in the order of their first bodies.
     */
    public static List<Transaction> signGroups(
            Genesis genesis,
            List<TransactionBody> bodies,
            Function<TransactionBody, Object> kindOf,
            Function<List<TransactionBody>, List<Signer>> signersOf) {
        return signGroups(genesis, bodies, kindOf, signersOf, 1);
    }

    /** Signs as above, but waits for so many signatures at once. {@code signersOf} still runs on the calling thread. */
    public static List<Transaction> signGroups(
            Genesis genesis,
            List<TransactionBody> bodies,
            Function<TransactionBody, Object> kindOf,
            Function<List<TransactionBody>, List<Signer>> signersOf,
            int atOnce) {
        var signed = new Transaction[bodies.size()];
        Map<List<Object>, List<Integer>> groups = IntStream.range(0, bodies.size())
                .boxed()
                .collect(Collectors.groupingBy(
                        index -> List.of(bodies.get(index).signers(), kindOf.apply(bodies.get(index))),
                        LinkedHashMap::new,
                        Collectors.toList()));
        List<Runnable> signings = groups.values().stream()
                .flatMap(group -> group.stream().gather(Gatherers.windowFixed(Authorisation.MAX_BODIES)))
                .<Runnable>map(places -> {
                    List<TransactionBody> some =
                            places.stream().map(bodies::get).toList();
                    List<Signer> signers = signersOf.apply(some);
                    return () -> {
                        Iterator<Transaction> together =
                                Transaction.signTogether(genesis, some, signers).iterator();
                        places.forEach(place -> signed[place] = together.next());
                    };
                })
                .toList();
        if (Math.min(atOnce, signings.size()) <= 1) {
            signings.forEach(Runnable::run);
        } else {
            var _ = signings.stream()
                    .gather(Gatherers.mapConcurrent(atOnce, signing -> {
                        signing.run();
                        return signing;
                    }))
                    .toList();
        }
        return List.of(signed);
    }
}
