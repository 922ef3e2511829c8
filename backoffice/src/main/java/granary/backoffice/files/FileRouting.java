package granary.backoffice.files;

import granary.backoffice.files.TransferCheck.Payable;
import granary.backoffice.files.TransferCheck.Unpayable;
import granary.backoffice.iso20022.Rejection.Reason;
import granary.client.interbank.PaymentRouter;
import granary.client.trade.TradeException;
import granary.protocol.register.Account;
import java.util.Map;
import java.util.function.Predicate;

/**
 * Routes a file's payments through a correspondent bank where the creditor holds another bank's money.
 *
 * @param creditors the account of each creditor that exists, and whose debtor has any route, by number
 */
record FileRouting(PaymentRouter router, Map<Long, Account> creditors) {
    /**
     * Duplicates must have been rejected first, or a payment that was paid could be reported as too large for its
     * route.
     */
    TransferCheck.Result route(TransferCheck.Result result, Predicate<TransferCheck.Result> ranBefore) {
        if (!(result instanceof Payable payable)) {
            return result;
        }
        Account creditor = creditors.get(payable.transfer().to());
        try {
            return creditor == null
                    ? payable
                    : router.admit(
                                    payable.transfer(),
                                    payable.asset(),
                                    creditor.asset(),
                                    route -> ranBefore.test(payable.by(route)))
                            .map(payable::by)
                            .orElse(payable);
        } catch (TradeException obstacle) {
            if (obstacle.reason() == TradeException.Reason.UNANSWERED) {
                throw obstacle;
            }
            return new Unpayable(Reason.SETTLEMENT_FAILED.because(String.valueOf(obstacle.getMessage())));
        }
    }
}
