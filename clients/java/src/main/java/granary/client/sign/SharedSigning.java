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

    /**
     * Signs as above, but waits for so many signatures of one kind at once. Kinds still take turns, so a failure of one
     * wastes no signature of a later one. {@code signersOf} runs on the calling thread.
     */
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
        List<List<Integer>> signatures = groups.values().stream()
                .flatMap(group -> group.stream().gather(Gatherers.windowFixed(Authorisation.MAX_BODIES)))
                .toList();
        Function<List<Integer>, Runnable> prepare = places -> {
            List<TransactionBody> some = places.stream().map(bodies::get).toList();
            List<Signer> signers = signersOf.apply(some);
            return () -> {
                Iterator<Transaction> together =
                        Transaction.signTogether(genesis, some, signers).iterator();
                places.forEach(place -> signed[place] = together.next());
            };
        };
        if (atOnce == 1) {
            signatures.forEach(places -> prepare.apply(places).run());
        } else {
            signatures.stream()
                    .collect(Collectors.groupingBy(
                            places -> kindOf.apply(bodies.get(places.getFirst())),
                            LinkedHashMap::new,
                            Collectors.mapping(prepare, Collectors.toList())))
                    .values()
                    .forEach(ofOneKind -> runTogether(ofOneKind, atOnce));
        }
        return List.of(signed);
    }

    private static void runTogether(List<Runnable> signings, int atOnce) {
        var _ = signings.stream()
                .gather(Gatherers.mapConcurrent(atOnce, signing -> {
                    signing.run();
                    return signing;
                }))
                .toList();
    }
}
