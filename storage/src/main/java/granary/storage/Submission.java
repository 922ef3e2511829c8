package granary.storage;

import granary.protocol.codec.Bytes;
import granary.protocol.genesis.ClientId;
import granary.protocol.message.ClientMessage.Busy;
import granary.protocol.message.ClientMessage.Dispersed;
import granary.protocol.message.ClientMessage.Invalid;
import granary.protocol.port.Network;
import granary.protocol.verify.Fault;
import java.util.ArrayList;
import java.util.List;

/** One request of a client. Its parcels may go into different batches, but it is answered as a whole. */
final class Submission {
    private final Network network;
    private final ClientId client;
    private final long request;
    private final long arrivedMillis;
    private int openParcels;
    private boolean failed;

    Submission(Network network, ClientId client, long request, long arrivedMillis) {
        this.network = network;
        this.client = client;
        this.request = request;
        this.arrivedMillis = arrivedMillis;
    }

    int member() {
        return client.member();
    }

    long arrivedMillis() {
        return arrivedMillis;
    }

    List<Parcel> split(List<Bytes> transactions) {
        var parcels = new ArrayList<Parcel>();
        for (int from = 0;
                from < transactions.size();
                from += parcels.getLast().transactions().size()) {
            parcels.add(Parcel.startingAt(this, transactions, from));
        }
        openParcels = parcels.size();
        return parcels;
    }

    void refuse(int index, Fault fault) {
        network.send(client, new Invalid(request, index, fault));
    }

    /** Whatever was valid in one parcel is in a certified batch. */
    void parcelDispersed() {
        if (--openParcels == 0 && !failed) {
            network.send(client, new Dispersed(request));
        }
    }

    /** Sending it all again is safe, even if some of it gets ordered twice: an id runs only once. */
    void fail(int waitMillis) {
        if (!failed) {
            failed = true;
            network.send(client, new Busy(request, waitMillis));
        }
    }
}
