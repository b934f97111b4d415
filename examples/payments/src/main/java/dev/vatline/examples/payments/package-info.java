/** A payment hub that reads signed JSON and XML orders with ordinary libraries, saves their types, and logs. */
package dev.vatline.examples.payments;
