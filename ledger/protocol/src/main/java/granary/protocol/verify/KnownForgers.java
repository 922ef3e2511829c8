package granary.protocol.verify;

import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The nodes of one committee that have sent an invalid signature in their own name. One invalid signature fails a whole
 * batch verification, so theirs are verified singly from then on, and each Byzantine node can spoil only the batches
 * already under way. This set changes what checking costs, never a verdict. It is safe to share between threads.
 */
public final class KnownForgers {
    private final Set<Integer> signers = ConcurrentHashMap.newKeySet();

    boolean has(int signer) {
        return signers.contains(signer);
    }

    void add(int signer) {
        signers.add(signer);
    }
}
