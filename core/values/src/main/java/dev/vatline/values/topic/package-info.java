/**
 * What hosts, clients and gateways say to each other about topics. Only a host makes a batch.
 *
 * <p>Always true here: an entry's item stays as it was written, and only a reader that has its classes decodes it.
 */
package dev.vatline.values.topic;
