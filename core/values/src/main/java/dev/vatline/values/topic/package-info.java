/** What hosts, clients and gateways say to each other about topics. Only a host makes a batch. */
package dev.vatline.values.topic;
