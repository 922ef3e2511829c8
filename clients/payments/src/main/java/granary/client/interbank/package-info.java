/**
 * Paying from one bank's money into another's, and settling what the banks then owe each other. The ledger knows of
 * neither: both are plain transfers that settle together.
 *
 * <p>A {@link granary.client.interbank.Route} is two accounts with one owner, who takes the payer's money into one and pays
 * the payee out of the other. A {@link granary.client.interbank.Netting} hands each bank back its own money, and pays only the
 * differences. In both, whoever signs gets as much as it gives in the same transaction, so a program can decide to sign.
 */
@NullMarked
package granary.client.interbank;

import org.jspecify.annotations.NullMarked;
