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
        var signed = new Transaction[bodies.size()];
        Map<List<Object>, List<Integer>> groups = IntStream.range(0, bodies.size())
                .boxed()
                .collect(Collectors.groupingBy(
                        index -> List.of(bodies.get(index).signers(), kindOf.apply(bodies.get(index))),
                        LinkedHashMap::new,
                        Collectors.toList()));
        groups.values().stream()
                .flatMap(group -> group.stream().gather(Gatherers.windowFixed(Authorisation.MAX_BODIES)))
                .forEach(places -> {
                    List<TransactionBody> some =
                            places.stream().map(bodies::get).toList();
                    Iterator<Transaction> together = Transaction.signTogether(genesis, some, signersOf.apply(some))
                            .iterator();
                    places.forEach(place -> signed[place] = together.next());
                });
        return List.of(signed);
    }
}
