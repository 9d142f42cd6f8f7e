import os, subprocess, pytest, tempfile
from mount_support import add_mount
D=os.environ.get("DUR","40")
@pytest.mark.parametrize("o,a",[("rw","-S 11"),("rw","-S 12 -l 33554432 -o 4194304"),("writeback","-S 13 -l 4194304 -o 262144"),("writeback","-S 14 -l 33554432 -o 4194304"),("rw","-S 15 -A -l 8388608 -o 3145728"),("rw","-S 16 -U -l 8388608 -o 3145728")])
def test_fsx(start_cluster,o,a,tmp_path):
    c=start_cluster(node_count=14)
    with add_mount(c,"-o",o) as (m,_):
        r=subprocess.run(["/tmp/mio/conf/fsx","-q","--duration="+D,"-P",tmp_path,*a.split(),"file"],cwd=m,capture_output=True,text=True)
    open("/tmp/mio/conf.txt","a").write(f"{o} {a} rc={r.returncode} {r.stdout[-60:] if r.returncode==0 else r.stdout[:2500]+r.stderr[:500]}\n")
    assert r.returncode==0
@pytest.mark.parametrize("o",["rw","writeback"])
def test_pjd(start_cluster,o):
    c=start_cluster(node_count=14)
    with add_mount(c,"-o",o+",suid,dev") as (m,_):
        for p in (c.directory,c.directory.parent): os.chmod(p,0o755)
        r=subprocess.run(["prove","-r","/tmp/mio/conf/pjd/tests"],cwd=m,capture_output=True,text=True)
    open("/tmp/mio/conf.txt","a").write(f"pjd {o} {r.stdout[-(200 if r.returncode==0 else 2500):]}\n")
    assert r.returncode==0
