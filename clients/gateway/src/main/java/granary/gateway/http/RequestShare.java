package granary.gateway.http;

import granary.gateway.access.MemoryBudget;
import granary.gateway.access.OwnerPlaces;
import java.net.URI;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;

/**
 * What one request holds of the gateway's memory, and of the places for requests that wait for another bank. Only the
 * request's thread uses it.
 */
public final class RequestShare implements AutoCloseable {
    private final String caller;
    private final MemoryBudget.Lease memory;
    private final OwnerPlaces waitingForOwners;
    private final Set<String> owners = new HashSet<>();
    private long baseBytes;
    private long heldBytes;
    private long signedBytes;

    RequestShare(String caller, MemoryBudget budget, long baseBytes, OwnerPlaces waitingForOwners) {
        this.caller = caller;
        memory = budget.leaseFor(caller);
        this.baseBytes = baseBytes;
        this.waitingForOwners = waitingForOwners;
    }

    /** Returns whether the request may now hold this much beyond what its class does, in place of what it held. */
    public boolean tryHold(long bytes) {
        boolean held = memory.tryResize(baseBytes + signedBytes + bytes);
        heldBytes = held ? bytes : heldBytes;
        return held;
    }

    /** Also holds this much from now on, because the request has proved to be of a larger class. */
    void raiseBase(long bytes) {
        baseBytes += bytes;
        hold(heldBytes);
    }

    /** Also holds this much for the transactions that were signed last, or ends the request. */
    public void holdSigned(long bytes) {
        if (bytes != signedBytes) {
            signedBytes = bytes;
            hold(heldBytes);
        }
    }

    /** Does the same, but ends the request if it may not. */
    public void hold(long bytes) {
        if (!tryHold(bytes)) {
            throw noMemory();
        }
    }

    /** Does the same, but first waits for its caller's other requests to make room. */
    void holdInTurn(long bytes, Duration patience) {
        if (!memory.growInTurn(baseBytes + bytes, patience)) {
            throw noMemory();
        }
        heldBytes = bytes;
    }

    /** Counts the request among those that depend on this route's owner, so that a slow one cannot take all places. */
    public void waitFor(URI owner) {
        String name = owner.toString();
        boolean counted = owners.isEmpty()
                ? waitingForOwners.tryTake(name, caller)
                : owners.contains(name) || waitingForOwners.tryAdd(name, caller);
        if (!counted) {
            throw Problem.BUSY.because("too many requests of this kind depend on the route's gateway at " + name);
        }
        owners.add(name);
    }

    @Override
    public void close() {
        memory.close();
        if (!owners.isEmpty()) {
            waitingForOwners.giveBack(owners, caller);
        }
    }

    static ProblemException noMemory() {
        return Problem.BUSY.because("this caller has its share of the memory for requests in progress");
    }
}
