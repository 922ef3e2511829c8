/**
 * Private keys, and signing with them. Nothing else in the client holds an account's key, and none of this needs a
 * network.
 */
@NullMarked
package granary.client.sign;

import org.jspecify.annotations.NullMarked;
