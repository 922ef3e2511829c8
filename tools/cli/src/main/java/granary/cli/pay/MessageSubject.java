package granary.cli.pay;

import granary.backoffice.files.FileEnquiry;
import granary.backoffice.files.FileLog;
import granary.backoffice.files.KeyState;
import granary.backoffice.files.Mandate;
import granary.backoffice.files.MessageState;
import granary.backoffice.iso20022.IbanTable;
import granary.backoffice.iso20022.PaymentStatus;
import granary.cli.terminal.ExitCode;
import granary.client.keys.PaymentKeys;
import granary.protocol.keys.KeyLog;

/** A bank file, by its message id. */
record MessageSubject(String messageId) implements PaymentSubject {
    @Override
    public int status(Context context) {
        MessageState found = print(enquiry(context).message(messageId), context);
        return found.state() == KeyState.UNUSED ? ExitCode.REFUSED : ExitCode.DONE;
    }

    @Override
    public int cancel(Context context) {
        MessageState found = print(enquiry(context).cancelMessage(messageId), context);
        return found.showsCancellation() ? ExitCode.DONE : ExitCode.REFUSED;
    }

    static FileEnquiry enquiry(Context context) {
        return new FileEnquiry(
                new FileLog(context.keys(KeyLog.FILES)),
                IbanTable.read(context.common().dir().resolve(IbanTable.FILE)),
                Mandate.UNLIMITED,
                PaymentKeys.within(context.timeout()));
    }

    private static MessageState print(MessageState found, Context context) {
        context.session().rememberOrWarn(found.height(), context.common()::progress);
        String words =
                "The MsgId %s is %s, as of height %d.".formatted(found.messageId(), found.state(), found.height());
        if (!found.payments().isEmpty()) {
            words += "%nOf its %,d payments, %,d are settled and %,d rejected, and %,d may still be paid."
                    .formatted(
                            found.payments().size(),
                            count(found, PaymentStatus.Settled.class),
                            count(found, PaymentStatus.Rejected.class),
                            count(found, PaymentStatus.Pending.class));
        }
        context.common().print(found.toJson(), words);
        return found;
    }

    private static long count(MessageState found, Class<? extends PaymentStatus> kind) {
        return found.payments().stream().filter(kind::isInstance).count();
    }
}
