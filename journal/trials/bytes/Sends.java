package io.cutcheck.cluster.http;
import java.net.*; import java.nio.file.*; import java.util.*; import javax.net.ssl.*;
import io.cutcheck.cluster.security.Credentials;
public class Sends { public static void main(String[] a) throws Exception {
  Path d=Files.createTempDirectory("s"), f=d.resolve("f"); byte[] b=new byte[24<<20]; new Random(1).nextBytes(b); Files.write(f,b);
  var routes=new Routes(); routes.open("/f", c -> PeerRoutes.send(c,new io.cutcheck.cluster.peer.PeerEndpoint.Download(f,in->in)));
  var r=new Readiness(); r.open(); Credentials cr=Credentials.create(d.resolve("c"),List.of("127.0.0.1"));
  var place=io.cutcheck.cluster.coordination.CoordinationFlags.parse("--credentials",d.resolve("c").toString()).resolve(d,26900);
  new HttpServer(place,List.of(),routes,r,new io.micrometer.core.instrument.simple.SimpleMeterRegistry());
  var os=(com.sun.management.OperatingSystemMXBean)java.lang.management.ManagementFactory.getOperatingSystemMXBean();
  var tls=cr.tls().getSocketFactory(); long[] ms=new long[9];
  Thread.startVirtualThread(()->{ try { for(int t=0;t<9;t++){ long s=os.getProcessCpuTime();
   for(int i=0;i<12;i++){ var c=(HttpsURLConnection)URI.create("https://127.0.0.1:26900/f").toURL().openConnection(); c.setSSLSocketFactory(tls); c.setReadTimeout(8000);
     try(var in=c.getInputStream()){ if(io.cutcheck.cluster.common.Sha256.copyUnhashed(in,java.io.OutputStream.nullOutputStream(),1L<<40)!=b.length) throw new Error();}}
   ms[t]=(os.getProcessCpuTime()-s)/12_000_000;} } catch(Exception e){throw new Error(e);} }).join();
  System.out.println("ms a transfer "+Arrays.toString(ms));
  System.out.println(new String(new ProcessBuilder("bash","-c","ss -tin sport = :26900 | grep -oE '(data_segs_out|segs_in|bytes_sent):[0-9]+' | xargs").start().getInputStream().readAllBytes()).strip());
  Files.delete(f); System.exit(0);
}}
