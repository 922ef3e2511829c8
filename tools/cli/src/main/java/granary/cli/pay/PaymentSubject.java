package granary.cli.pay;

import granary.cli.folder.ClientSession;
import granary.cli.folder.LedgerAccess;
import granary.cli.terminal.CommonOptions;
import granary.client.keys.PaymentKeys;
import granary.protocol.keys.KeyLog;
import java.time.Duration;

/** What {@link PaymentCommand} is asked about. Each method prints its answer, and returns the exit code. */
interface PaymentSubject {
    /** The command's options, and its session as the folder's member. */
    record Context(CommonOptions common, LedgerAccess ledger, ClientSession session, Duration timeout) {
        PaymentKeys keys(KeyLog log) {
            return session.paymentKeys(log, timeout, common::progress);
        }
    }

    /** Returns 0 if it has been used, and 1 if it has not. */
    int status(Context context);

    /** Returns 0 if it is cancelled, and 1 if that came too late for all of it. */
    int cancel(Context context);
}
