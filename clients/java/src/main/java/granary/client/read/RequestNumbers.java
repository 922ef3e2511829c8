package granary.client.read;

import granary.protocol.genesis.Epoch;

/** Keeps the requests of successive epochs apart, since an executor may still answer one that it got before the boundary. */
final class RequestNumbers {
    private RequestNumbers() {}

    /** Returns a number below 2⁴⁸, which leaves room for 2⁴⁰ requests. */
    static long firstIn(Epoch epoch) {
        return (epoch.number() & 0xff) << 40;
    }
}
