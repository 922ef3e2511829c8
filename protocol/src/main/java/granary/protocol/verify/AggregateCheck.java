package granary.protocol.verify;

import granary.protocol.crypto.Bls;
import granary.protocol.crypto.Signature;
import granary.protocol.crypto.Signatures;
import granary.protocol.genesis.Genesis;
import granary.protocol.genesis.Signed;
import granary.protocol.genesis.Statement;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.stream.IntStream;

/** Checks BLS signatures against one committee's keys. */
record AggregateCheck(Genesis genesis, List<Bls.Key> keys) {
    boolean holds(Statement statement, List<Integer> signers, List<Signature> signatures) {
        return Bls.verify(signers.stream().map(keys::get).toList(), genesis.bytesToSign(statement), signatures);
    }

    boolean holds(Statement statement, Signatures aggregate) {
        List<Integer> signers =
                aggregate.entries().stream().map(Signatures.Entry::signer).toList();
        return holds(statement, signers, List.of(aggregate.entries().getFirst().signature()));
    }

    /**
     * Adds first and checks once, and looks for culprits by halving only if that fails. Two liars' errors may cancel, so
     * those that pass are good only all together, which is how a certificate uses them.
     */
    <S extends Statement> List<Verdict<Signed<S>>> each(List<Signed<S>> all, Forgers forgers) {
        var valid = new BitSet();
        var together = new LinkedHashMap<S, List<Integer>>();
        for (int place = 0; place < all.size(); place++) {
            Signed<S> signed = all.get(place);
            if (forgers.has(signed.signer())) {
                sift(all, List.of(place), valid, forgers);
            } else if (isKnown(signed)) {
                together.computeIfAbsent(signed.statement(), _ -> new ArrayList<>())
                        .add(place);
            }
        }
        together.values().forEach(places -> sift(all, places, valid, forgers));
        return IntStream.range(0, all.size())
                .mapToObj(place -> {
                    Fault fault = isKnown(all.get(place)) ? Fault.BAD_SIGNATURE : Fault.UNKNOWN_SIGNER;
                    return Verified.unless(valid.get(place) ? null : fault, all.get(place));
                })
                .toList();
    }

    private <S extends Statement> void sift(List<Signed<S>> all, List<Integer> places, BitSet valid, Forgers forgers) {
        List<Signed<S>> some = places.stream().map(all::get).toList();
        if (holds(
                some.getFirst().statement(),
                some.stream().map(Signed::signer).toList(),
                some.stream().map(Signed::signature).toList())) {
            places.forEach(valid::set);
        } else if (places.size() == 1) {
            forgers.add(some.getFirst().signer());
        } else {
            sift(all, places.subList(0, places.size() / 2), valid, forgers);
            sift(all, places.subList(places.size() / 2, places.size()), valid, forgers);
        }
    }

    private boolean isKnown(Signed<?> signed) {
        return signed.signer() >= 0 && signed.signer() < keys.size();
    }
}
